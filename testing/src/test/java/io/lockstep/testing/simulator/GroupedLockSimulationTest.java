package io.lockstep.testing.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

/** A large transaction locks many shard key values with one request, which holds the lower values while it waits for a higher one. */
class GroupedLockSimulationTest extends ScriptedSimulationBase {
    private static final String UPSERT = "INSERT INTO counters AS c SELECT g, 1 FROM generate_series(%d, %d) g"
            + " ON CONFLICT (k) DO UPDATE SET n = c.n + 1";

    @Test
    void deadlockOverAValueOfAWaitingRequestHasOneVictim() {
        ScriptedSession session = startCluster();
        session.execute("CREATE TABLE counters (k int PRIMARY KEY, n int)");
        int lowKey = session.queryInt(
                "SELECT min(g) FROM generate_series(1, 99) g WHERE lockstep.shard_of(g) = lockstep.shard_of(100)");
        ScriptedSession other = openSession(1);
        other.execute("BEGIN", UPSERT.formatted(100, 100));
        session.execute("BEGIN", UPSERT.formatted(1001, 2000));
        session.sendQuery(UPSERT.formatted(1, 100) + "; COMMIT");
        runForSeconds(1);

        String otherResult = other.query(UPSERT.formatted(lowKey, lowKey) + "; COMMIT");

        assertThat(List.of(otherResult, session.awaitResult())).containsExactly("ERROR 40P01", "");
        assertThat(session.execute("SELECT count(*), max(n) FROM counters")).isEqualTo("1100,1");
    }
}
