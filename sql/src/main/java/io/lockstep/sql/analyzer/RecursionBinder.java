package io.lockstep.sql.analyzer;

import io.lockstep.sql.SqlException;
import io.lockstep.sql.SqlState;
import io.lockstep.sql.expression.Expression;
import io.lockstep.sql.plan.Plan;
import io.lockstep.sql.plan.Plans;
import io.lockstep.sql.plan.ResultColumn;
import io.lockstep.sql.syntax.QuerySyntax;
import io.lockstep.sql.type.SqlType;
import java.util.List;

/** Binds one query of a WITH RECURSIVE clause, which need not refer to itself. */
record RecursionBinder(Analysis analysis, Scope scope, QuerySyntax.NamedQuery syntax) {
    BoundQuery bind() {
        QueryBinder nonRecursive =
                createBinder(CommonTable.createFailing(createError("must be in the second operand of a UNION"), scope));
        if (!(syntax.definition() instanceof QuerySyntax.SetOperation union)
                || union.operator() != QuerySyntax.SetOperator.UNION) {
            return nonRecursive.bind(syntax.definition());
        }
        BoundQuery initial =
                nonRecursive.bind(union.left()).withColumnNames(syntax.alias().columnNames());
        List<ResultColumn> columns = initial.columns().stream()
                .map(column -> ResultColumn.of(column.name(), column.type()))
                .toList();
        Plan.SystemScan previousRows = new Plan.SystemScan(
                syntax.alias().name() + " (recursion " + analysis.assignUniqueId() + ")",
                Plans.getOrdinals(columns.size()),
                columns);
        CommonTable reference = new CommonTable(new BoundQuery(previousRows, columns), scope);
        BoundQuery step = createBinder(reference).bindOperand(union.right());
        if (!Plans.containsNode(step.plan(), previousRows::equals)) {
            return nonRecursive.bind(union);
        }
        if (reference.hasSeveralReferences() || !isReadOncePerStep(step.plan(), previousRows)) {
            throw createError("must appear once, and not in a subquery of an expression");
        }
        if (Plans.isCorrelated(step.plan())) {
            throw SqlException.unsupported("a reference to an enclosing query in the recursive term of \""
                    + syntax.alias().name() + "\"");
        }
        if (step.columns().size() != columns.size()) {
            throw new SqlException(SqlState.SYNTAX_ERROR, "each UNION query must have the same number of columns");
        }
        if (!union.isAll()) {
            KeyTypes.requireCanonical(previousRows.types(), "UNION");
        }
        Plan convertedStep = step.mapOutputs((output, index) ->
                        convertOutput(output, previousRows.types().get(index), index))
                .plan();
        return new BoundQuery(
                new Plan.Recursion(previousRows.name(), initial.plan(), convertedStep, !union.isAll()), columns);
    }

    /** The first operand fixes the types, since the second was bound with them. */
    private Expression convertOutput(Expression output, SqlType type, int index) {
        List<Expression> unified =
                analysis.getFactory().unify(List.of(new Expression.Column(index, type), output), "UNION");
        if (!unified.getFirst().type().equals(type)) {
            throw new SqlException(
                            SqlState.DATATYPE_MISMATCH,
                            "recursive query \"%s\" column %d has type %s in non-recursive term but type %s overall"
                                    .formatted(
                                            syntax.alias().name(),
                                            index + 1,
                                            type,
                                            unified.getFirst().type()))
                    .withHint("Cast the output of the non-recursive term to the correct type.");
        }
        return unified.getLast();
    }

    /** A subquery or a shared result would keep the rows of the first step. */
    private static boolean isReadOncePerStep(Plan plan, Plan previousRows) {
        return plan.equals(previousRows)
                || (!(plan instanceof Plan.Materialize node && node.isShared())
                        && Plans.getInputs(plan).stream().anyMatch(input -> isReadOncePerStep(input, previousRows)));
    }

    private QueryBinder createBinder(CommonTable self) {
        return new QueryBinder(analysis, scope.withCommonTable(syntax.alias().name(), self));
    }

    private SqlException createError(String rule) {
        return new SqlException(
                SqlState.INVALID_RECURSION,
                "recursive reference to query \"" + syntax.alias().name() + "\" " + rule);
    }
}
