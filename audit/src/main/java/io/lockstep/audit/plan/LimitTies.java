package io.lockstep.audit.plan;

import io.lockstep.sql.plan.Plan;
import io.lockstep.sql.plan.Plans;
import io.lockstep.sql.plan.SortKey;
import java.util.List;
import java.util.stream.Stream;

/** SQL lets LIMIT choose among tied rows, but a view orders them by all columns. */
final class LimitTies {
    private LimitTies() {}

    /** Returns {@code plan} with a sort in a total order below every limit. */
    static Plan breakTies(Plan plan) {
        Plan rewritten = Plans.mapInputs(plan, LimitTies::breakTies);
        return rewritten instanceof Plan.Limit ? Plans.mapInputs(rewritten, LimitTies::makeOrderTotal) : rewritten;
    }

    private static Plan makeOrderTotal(Plan plan) {
        if (plan instanceof Plan.Project) {
            return Plans.mapInputs(plan, LimitTies::makeOrderTotal);
        }
        Stream<SortKey> allColumns =
                Plans.getOrdinals(plan.types().size()).stream().map(SortKey::ascending);
        return new Plan.Sort(
                plan instanceof Plan.Sort sort ? sort.input() : plan,
                Stream.concat(findOrder(plan).stream(), allColumns).toList());
    }

    private static List<SortKey> findOrder(Plan plan) {
        return switch (plan) {
            case Plan.Sort sort -> sort.keys();
            case Plan.Filter _, Plan.Limit _ -> findOrder(Plans.getInputs(plan).getFirst());
            default -> List.of();
        };
    }
}
