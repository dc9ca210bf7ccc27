package io.lockstep.testing.simulator;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.lockstep.testing.simulator.SqlClient.Response;
import java.util.ArrayList;
import java.util.List;

/** What the clients of one run sent and received. Times are virtual nanoseconds. */
final class ClientHistory {
    final List<WriteRecord> writes = new ArrayList<>();
    final List<CutRead> cutReads = new ArrayList<>();
    final List<KeyedTableRead> keyedTableReads = new ArrayList<>();

    /** A token, and the positions that its session had written and read when it was issued. */
    record SessionState(String token, PositionVector written, PositionVector read) {
        SessionState withToken(String newToken) {
            return new SessionState(newToken, written, read);
        }
    }

    record WriteRecord(ShopWrite write, SessionState session, long startNanos, long endNanos, Response response) {}

    /** A read at the cut {@code positions}. */
    record CutRead(
            ShopQuery query,
            SessionState session,
            int nodeId,
            long endNanos,
            boolean afterBuildStart,
            PositionVector positions,
            List<String> rows) {
        @Override
        public String toString() {
            return "%s through node %d at %d ms, at positions %s"
                    .formatted(query, nodeId, NANOSECONDS.toMillis(endNanos), positions);
        }
    }

    record KeyedTableRead(ShopQuery query, long startNanos, long endNanos, List<String> rows) {}
}
