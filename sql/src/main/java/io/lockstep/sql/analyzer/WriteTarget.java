package io.lockstep.sql.analyzer;

import io.lockstep.sql.SqlException;
import io.lockstep.sql.SqlState;
import io.lockstep.sql.catalog.Sequence;
import io.lockstep.sql.catalog.Table;
import io.lockstep.sql.catalog.TableColumn;
import io.lockstep.sql.expression.Expression;
import io.lockstep.sql.function.CastContext;
import io.lockstep.sql.function.CastRules;
import io.lockstep.sql.plan.Command;
import io.lockstep.sql.plan.WritePlan;
import io.lockstep.sql.syntax.Statement;
import io.lockstep.sql.syntax.Term;
import io.lockstep.sql.type.SqlType;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The table of an INSERT, UPDATE or DELETE, and the binding that these statements share. */
final class WriteTarget {
    private final Analysis analysis;
    private final Statement.Target syntax;
    private final Table table;

    WriteTarget(Analysis analysis, Statement.Target syntax) {
        this.analysis = analysis;
        this.syntax = syntax;
        table = analysis.getRelations().getTable(syntax.table());
        if (!table.hasPrimaryKey()) {
            throw new SqlException(
                            SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                            "cannot write to table \"" + table.name() + "\" because it has no primary key")
                    .withHint("Add one with ALTER TABLE ... ADD PRIMARY KEY. Its first column is the shard key.");
        }
    }

    Table getTable() {
        return table;
    }

    /** Returns the scope of one stored row. */
    Scope createScope() {
        return Scope.EMPTY.withFields(createFields(syntax.alias(), 0));
    }

    /** Returns the fields of a stored row that starts at the input row's column {@code offset}. */
    List<Scope.Field> createFields(String qualifier, int offset) {
        return createFields(table, qualifier, offset);
    }

    static List<Scope.Field> createFields(Table table, String qualifier, int offset) {
        return table.getResultColumns().stream()
                .map(column -> new Scope.Field(
                        qualifier,
                        column,
                        new Expression.Column(offset + column.attributeNumber() - 1, column.type()),
                        false))
                .toList();
    }

    SelectList bindReturning(Scope scope) {
        return SelectList.bind(
                syntax.returning(), scope, new TermBinder(analysis, scope, "RETURNING"), _ -> SqlType.TEXT);
    }

    /** Returns the assignments in the order of the table's columns, in which PostgreSQL evaluates them. */
    List<WritePlan.Assignment> bindAssignments(List<Statement.Assignment> assignments, TermBinder terms) {
        Map<Integer, WritePlan.Assignment> bound = new TreeMap<>();
        for (Statement.Assignment assignment : assignments) {
            int ordinal = RelationResolver.getColumn(table, assignment.column());
            if (bound.put(
                            ordinal,
                            new WritePlan.Assignment(ordinal, bindValue(ordinal, assignment.value(), terms, false)))
                    != null) {
                throw new SqlException(
                        SqlState.SYNTAX_ERROR, "multiple assignments to same column \"" + assignment.column() + "\"");
            }
        }
        return List.copyOf(bound.values());
    }

    /** Binds the new value of a column, which may be the keyword DEFAULT. */
    Expression bindValue(int ordinal, Term value, TermBinder terms, boolean overridesSystemValue) {
        if (value instanceof Term.Default) {
            return getDefault(ordinal);
        }
        return assignValue(ordinal, terms.bind(value), overridesSystemValue);
    }

    Expression assignValue(int ordinal, Expression value, boolean overridesSystemValue) {
        TableColumn column = table.columns().get(ordinal);
        if (column.identity() == TableColumn.Identity.ALWAYS && !overridesSystemValue) {
            throw new SqlException(
                            SqlState.GENERATED_ALWAYS,
                            "cannot write a non-DEFAULT value into column \"" + column.name() + "\"")
                    .withDetail("It is an identity column defined as GENERATED ALWAYS.")
                    .withHint("INSERT accepts OVERRIDING SYSTEM VALUE.");
        }
        return coerceToColumn(analysis, value, column);
    }

    static Expression coerceToColumn(Analysis analysis, Expression value, TableColumn column) {
        if (!CastRules.isAllowed(value.type(), column.type(), CastContext.ASSIGNMENT)) {
            throw new SqlException(
                            SqlState.DATATYPE_MISMATCH,
                            "column \"%s\" is of type %s but expression is of type %s"
                                    .formatted(column.name(), column.type(), value.type()))
                    .withHint("Rewrite or cast the expression.");
        }
        return analysis.getFactory().coerce(value, column.type(), CastContext.ASSIGNMENT);
    }

    Expression getDefault(int ordinal) {
        return getDefault(analysis, table, ordinal);
    }

    static Expression getDefault(Analysis analysis, Table table, int ordinal) {
        TableColumn column = table.columns().get(ordinal);
        if (column.isDropped() && ordinal == table.getShardKeyColumn()) {
            return analysis.getFactory().createCall("gen_random_uuid", List.of());
        }
        Sequence sequence = analysis.getCatalog().findOwnedSequence(table.id(), ordinal);
        if (sequence != null && column.identity() != TableColumn.Identity.NONE) {
            return coerceToColumn(
                    analysis,
                    analysis.getFactory()
                            .createCall(
                                    "nextval", List.of(new Expression.Literal((long) sequence.id(), SqlType.REGCLASS))),
                    column);
        }
        return column.defaultValue() != null ? column.defaultValue() : new Expression.Literal(null, column.type());
    }

    static BoundCommand createCommand(Command.Write write, SelectList returning) {
        return new BoundCommand(write, returning.columns().isEmpty() ? null : returning.columns());
    }
}
