package io.lockstep.protocol.cluster;

import io.lockstep.sql.SqlError;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.SqlState;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Finds the cuts of a consumer that reads them in ascending order, and fetches old ones from the controller. */
public final class CutIterator {
    private static final int CUTS_PER_FETCH = 1024;

    private final ClusterView cluster;
    private final ControllerClient controller;
    private final Runnable onFetched;
    private List<Cut> fetchedCuts = List.of();
    private @Nullable SqlError fetchError;
    private boolean isFetching;

    public CutIterator(ClusterView cluster, ControllerClient controller, Runnable onFetched) {
        this.cluster = cluster;
        this.controller = controller;
        this.onFetched = onFetched;
    }

    /** Returns null if the cut is in the future or is being fetched. Throws 72000 if it is no longer retained. */
    public @Nullable Cut findCut(long number) {
        if (number > cluster.latestCut().number()) {
            return null;
        }
        if (!fetchedCuts.isEmpty() && number <= fetchedCuts.getLast().number()) {
            return fetchedCuts.get((int) (number - fetchedCuts.getFirst().number()));
        }
        fetchedCuts = List.of();
        Cut cut = cluster.findCut(number);
        if (cut == null && !isFetching) {
            fetchCuts(number);
        }
        return cut;
    }

    private void fetchCuts(long firstNumber) {
        if (fetchError != null && fetchError.sqlState().equals(SqlState.SNAPSHOT_TOO_OLD)) {
            throw new SqlException(fetchError);
        }
        isFetching = true;
        controller
                .fetchCuts(firstNumber, CUTS_PER_FETCH)
                .addCallbacks(
                        cuts -> finishFetch(cuts, null),
                        failure -> finishFetch(List.of(), SqlException.convertFailure(failure)));
    }

    private void finishFetch(List<Cut> cuts, @Nullable SqlError error) {
        isFetching = false;
        fetchedCuts = cuts;
        fetchError = error;
        onFetched.run();
    }
}
