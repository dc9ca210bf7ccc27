package io.lockstep.testing.faults.history;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** The rows of a query. For a view, also {@code lockstep.read_cut} and {@code lockstep.read_positions}. */
public record QueryResult(Query query, List<List<Long>> rows, long cut, List<Long> positions) {
    public static final long NO_CUT = -1;

    /** A version of an account that a result shows. Version 0 means that the account does not exist. */
    public record Observation(long accountId, long version) {}

    public boolean hasCut() {
        return cut != NO_CUT;
    }

    public Set<Observation> listObservations() {
        Set<Observation> observations = new LinkedHashSet<>();
        if (query.shape() == Query.Shape.GRAND_TOTAL || query.shape() == Query.Shape.ENTRIES) {
            return observations;
        }
        if (rows.isEmpty() && query.hasFilter() && query.shape() != Query.Shape.INCOMING_LINKS) {
            observations.add(new Observation(query.accountId(), 0));
        }
        for (List<Long> row : rows) {
            observations.add(new Observation(row.get(0), row.get(1)));
            if (query.readsLinks()) {
                observations.add(new Observation(row.get(4), row.get(5)));
            }
        }
        return observations;
    }
}
