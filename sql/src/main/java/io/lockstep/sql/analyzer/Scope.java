package io.lockstep.sql.analyzer;

import com.google.common.collect.ImmutableMap;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.SqlState;
import io.lockstep.sql.catalog.Catalog;
import io.lockstep.sql.expression.Expression;
import io.lockstep.sql.expression.Expressions;
import io.lockstep.sql.plan.ResultColumn;
import io.lockstep.sql.syntax.Term;
import io.lockstep.sql.type.SqlType;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The names that an expression or FROM item can use.
 *
 * @param correlation the link to the enclosing query, inside a subquery expression
 */
record Scope(List<Field> fields, @Nullable Correlation correlation, Map<String, CommonTable> commonTables) {
    static final Scope EMPTY = new Scope(List.of(), null, ImmutableMap.of());

    /**
     * A named value over the input row.
     *
     * @param needsQualifier whether USING has replaced the column for unqualified names and {@code *}
     * @param isWholeRow whether the qualifier alone also names the value, as it does for the only column of a function
     */
    record Field(
            @Nullable String qualifier,
            ResultColumn column,
            Expression value,
            boolean needsQualifier,
            boolean isWholeRow) {
        Field(@Nullable String qualifier, ResultColumn column, Expression value, boolean needsQualifier) {
            this(qualifier, column, value, needsQualifier, false);
        }

        Field asWholeRow() {
            return new Field(qualifier, column, value, needsQualifier, true);
        }

        boolean isVisibleAs(@Nullable String requestedQualifier) {
            return requestedQualifier == null ? !needsQualifier : requestedQualifier.equals(qualifier);
        }

        Field shiftColumns(int offset) {
            return new Field(
                    qualifier,
                    column,
                    Expressions.remapColumns(value, index -> index + offset),
                    needsQualifier,
                    isWholeRow);
        }
    }

    /** Collects the values of the enclosing scope that a subquery reads. */
    static final class Correlation {
        final Scope enclosingScope;
        final List<Expression> arguments = new ArrayList<>();

        Correlation(Scope enclosingScope) {
            this.enclosingScope = enclosingScope;
        }

        private Expression capture(Expression value) {
            if (!arguments.contains(value)) {
                arguments.add(value);
            }
            return new Expression.OuterReference(arguments.indexOf(value), value.type());
        }
    }

    /** Returns the fields of a relation whose first column is the input row's column {@code offset}. */
    static List<Field> createFields(@Nullable String qualifier, List<ResultColumn> columns, int offset) {
        return IntStream.range(0, columns.size())
                .mapToObj(i -> new Field(
                        qualifier,
                        columns.get(i),
                        new Expression.Column(offset + i, columns.get(i).type()),
                        false))
                .toList();
    }

    Scope withFields(List<Field> newFields) {
        return new Scope(newFields, correlation, commonTables);
    }

    Scope withCommonTable(String name, CommonTable table) {
        return new Scope(
                fields,
                correlation,
                ImmutableMap.<String, CommonTable>builder()
                        .putAll(commonTables)
                        .put(name, table)
                        .buildKeepingLast());
    }

    Field resolveColumn(Term.ColumnName name) {
        Field field = findLocalColumn(name);
        if (field != null) {
            return field;
        }
        for (Field candidate : fields) {
            if (candidate.isWholeRow() && name.qualifier() == null && candidate.isVisibleAs(name.name())) {
                return candidate;
            }
        }
        Field tableOid = name.name().equals("tableoid") ? findTableOid(name.qualifier()) : null;
        if (tableOid != null) {
            return tableOid;
        }
        boolean hasRelation = name.qualifier() != null
                && fields.stream().anyMatch(candidate -> candidate.isVisibleAs(name.qualifier()));
        if (correlation != null && !hasRelation) {
            Field outer = correlation.enclosingScope.resolveColumn(name);
            return new Field(outer.qualifier(), outer.column(), correlation.capture(outer.value()), false);
        }
        if (name.qualifier() == null && fields.stream().anyMatch(candidate -> candidate.isVisibleAs(name.name()))) {
            throw SqlException.unsupported("the whole-row reference \"" + name.name() + "\"")
                    .withPosition(name.position());
        }
        SqlException error = name.qualifier() == null
                ? new SqlException(SqlState.UNDEFINED_COLUMN, "column \"" + name.name() + "\" does not exist")
                : hasRelation
                        ? new SqlException(
                                SqlState.UNDEFINED_COLUMN,
                                "column " + name.qualifier() + "." + name.name() + " does not exist")
                        : createMissingRelationError(name.qualifier());
        throw error.withPosition(name.position());
    }

    /** Returns PostgreSQL's hidden column {@code tableoid} of a system relation. Its first column is null only in an outer join. */
    private @Nullable Field findTableOid(@Nullable String qualifier) {
        List<Field> firstColumns = fields.stream()
                .filter(field -> field.isVisibleAs(qualifier)
                        && field.column().attributeNumber() == 1
                        && field.column().relationId() < Catalog.FIRST_ID)
                .toList();
        if (firstColumns.size() != 1) {
            return null;
        }
        Field first = firstColumns.getFirst();
        Expression oid = new Expression.Case(
                List.of(new Expression.IsNull(first.value())),
                List.of(new Expression.Literal(null, SqlType.OID)),
                new Expression.Literal((long) first.column().relationId(), SqlType.OID),
                SqlType.OID);
        return new Field(first.qualifier(), ResultColumn.of("tableoid", SqlType.OID), oid, false);
    }

    /** Returns whether {@code name} is that of a relation of this scope, and of no column. */
    boolean namesOnlyRelation(Term.ColumnName name) {
        return name.qualifier() == null
                && !hasColumn(name)
                && fields.stream().anyMatch(field -> field.isVisibleAs(name.name()) && !field.isWholeRow());
    }

    private boolean hasColumn(Term.ColumnName name) {
        return findLocalColumn(name) != null || (correlation != null && correlation.enclosingScope.hasColumn(name));
    }

    @Nullable
    Field findLocalColumn(Term.ColumnName name) {
        List<Field> matches = fields.stream()
                .filter(field -> field.column().name().equals(name.name()) && field.isVisibleAs(name.qualifier()))
                .toList();
        if (matches.size() > 1) {
            throw new SqlException(SqlState.AMBIGUOUS_COLUMN, "column reference \"" + name.name() + "\" is ambiguous")
                    .withPosition(name.position());
        }
        return matches.isEmpty() ? null : matches.getFirst();
    }

    List<Field> expandStar(@Nullable String qualifier) {
        List<Field> matches =
                fields.stream().filter(field -> field.isVisibleAs(qualifier)).toList();
        if (matches.isEmpty() && qualifier != null) {
            throw createMissingRelationError(qualifier);
        }
        return matches;
    }

    private static SqlException createMissingRelationError(String qualifier) {
        return new SqlException(SqlState.UNDEFINED_TABLE, "missing FROM-clause entry for table \"" + qualifier + "\"");
    }
}
