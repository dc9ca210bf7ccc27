package io.lockstep.audit.plan;

import static java.util.Objects.requireNonNull;

import io.lockstep.protocol.audit.Fragment;
import io.lockstep.sql.catalog.Table;
import io.lockstep.sql.expression.Expression;
import io.lockstep.sql.expression.Expressions;
import io.lockstep.sql.plan.Plan;
import io.lockstep.sql.plan.Plans;
import io.lockstep.sql.plan.ScanFragment;
import io.lockstep.sql.plan.ScanQuery;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** Replaces the scans of one table in several fragments by one scan, which returns the columns and hashes of them all. */
final class SharedScanPlanner {
    private final List<Fragment> fragments;

    /** Columns of the table and hashes of them, which the shards compute without decoding a row. */
    private final List<Expression> sharedOutputs = new ArrayList<>();

    SharedScanPlanner(List<Fragment> fragments) {
        this.fragments = fragments;
        for (Fragment fragment : fragments) {
            ScanQuery query = findScanQuery(fragment.plan());
            addSharedOutputs(query.filter());
            query.outputs().forEach(this::addSharedOutputs);
        }
    }

    Plan createScan() {
        // A view that was created later may know columns that were added in between.
        Table table = fragments.stream()
                .map(fragment -> requireNonNull(FragmentPlanner.findTableScan(fragment.plan()))
                        .table())
                .max(Comparator.comparingInt(candidate -> candidate.columns().size()))
                .orElseThrow();
        return new Plan.Project(
                new Plan.TableScan(table, Plans.getOrdinals(table.columns().size())), sharedOutputs);
    }

    List<Fragment> rewriteFragments() {
        return Plans.mapAll(fragments, fragment -> new Fragment(replaceScan(fragment.plan()), fragment.output()));
    }

    private static ScanQuery findScanQuery(Plan plan) {
        ScanQuery query = ScanQuery.match(plan);
        return query != null ? query : findScanQuery(Plans.getInputs(plan).getFirst());
    }

    private Plan replaceScan(Plan plan) {
        ScanQuery query = ScanQuery.match(plan);
        if (query == null) {
            return Plans.mapInputs(plan, this::replaceScan);
        }
        Plan sharedRows = Fragment.scanInput(
                0, sharedOutputs.stream().map(Expression::type).toList());
        return new Plan.Project(
                new Plan.Filter(sharedRows, replaceSharedOutputs(query.filter())),
                Plans.mapAll(query.outputs(), this::replaceSharedOutputs));
    }

    private void addSharedOutputs(Expression expression) {
        if (!isComputedByShards(expression)) {
            Expressions.getChildren(expression).forEach(this::addSharedOutputs);
        } else if (!sharedOutputs.contains(expression)) {
            sharedOutputs.add(expression);
        }
    }

    private Expression replaceSharedOutputs(Expression expression) {
        return isComputedByShards(expression)
                ? new Expression.Column(sharedOutputs.indexOf(expression), expression.type())
                : Expressions.mapChildren(expression, this::replaceSharedOutputs);
    }

    private static boolean isComputedByShards(Expression expression) {
        return ScanFragment.Projection.acceptsOutputs(List.of(expression));
    }
}
