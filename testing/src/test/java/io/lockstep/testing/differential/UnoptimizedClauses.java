package io.lockstep.testing.differential;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Writes FROM and WHERE so that no correct planner can optimize them. No filter, order or aggregate may move below a
 * LIMIT, so each relation is scanned in full, and a CASE has no conjuncts that could become key ranges or join keys.
 */
final class UnoptimizedClauses {
    private UnoptimizedClauses() {}

    static String format(Relation relation, @Nullable RandomJoin join, List<String> conjuncts) {
        return " FROM " + formatFullScan(relation) + " t"
                + (join == null ? "" : ", " + formatFullScan(join.relation()) + " f")
                + (conjuncts.isEmpty() ? "" : " WHERE CASE WHEN " + String.join(" AND ", conjuncts) + " THEN true END");
    }

    private static String formatFullScan(Relation relation) {
        return "(SELECT * FROM " + relation.name() + " LIMIT 1000000000)";
    }
}
