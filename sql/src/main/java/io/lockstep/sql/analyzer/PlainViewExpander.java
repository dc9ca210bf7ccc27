package io.lockstep.sql.analyzer;

import io.lockstep.sql.catalog.Catalog;
import io.lockstep.sql.catalog.View;
import io.lockstep.sql.expression.Expression;
import io.lockstep.sql.expression.Expressions;
import io.lockstep.sql.plan.Plan;
import io.lockstep.sql.plan.Plans;
import java.util.HashMap;
import java.util.Map;
import java.util.function.IntUnaryOperator;

/** Replaces the scans of plain views by their queries. A stored definition keeps such scans, which record its dependencies. */
final class PlainViewExpander {
    private final Analysis analysis;

    PlainViewExpander(Analysis analysis) {
        this.analysis = analysis;
    }

    Plan expand(Plan plan) {
        return analysis.bindsDefinition() ? plan : Plans.rewrite(plan, this::expandNode);
    }

    private Plan expandNode(Plan node) {
        analysis.addNodes(1);
        Catalog catalog = analysis.getCatalog();
        if (node instanceof Plan.TableScan scan) {
            return new Plan.TableScan(catalog.getTable(scan.table().id()), scan.columns());
        }
        View view = node instanceof Plan.ViewScan scan ? catalog.getView(scan.viewId()) : null;
        if (view == null) {
            return node;
        }
        view.checkValid();
        return view.isPlain() ? Plans.replaceScan((Plan.ViewScan) node, expand(renumber(view.plan()))) : node;
    }

    /** Subqueries and WITH queries share their results by id, and the ids of a view come from another statement. */
    private Plan renumber(Plan query) {
        Map<Integer, Integer> newIds = new HashMap<>();
        IntUnaryOperator getNewId = id -> newIds.computeIfAbsent(id, _ -> analysis.assignUniqueId());
        return Plans.rewrite(
                query,
                node -> node instanceof Plan.Materialize(Plan input, Plan.Sharing sharing, int id)
                        ? new Plan.Materialize(input, sharing, getNewId.applyAsInt(id))
                        : Plans.mapExpressions(
                                node,
                                root -> Expressions.rewrite(
                                        root,
                                        expression -> expression instanceof Expression.Subquery subquery
                                                ? new Expression.Subquery(
                                                        getNewId.applyAsInt(subquery.id()),
                                                        subquery.kind(),
                                                        subquery.plan(),
                                                        subquery.arguments(),
                                                        subquery.type())
                                                : expression)));
    }
}
