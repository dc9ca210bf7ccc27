package io.lockstep.testing.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.lockstep.protocol.cluster.Role;
import io.lockstep.shard.change.StorageKeys;
import io.lockstep.storage.KeyCodec;
import io.lockstep.storage.StateStore;
import io.lockstep.storage.StateStoreFactory;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A forced recovery loses the newest controller entries, while all rows survive on a node without that role. */
class LostControllerEntriesSimulationTest extends ScriptedSimulationBase {
    private static final int DATA_NODE_ID = 3;
    private static final List<Role> DATA_ROLES = List.of(Role.SHARD, Role.PROJECTOR, Role.VIEW, Role.GATEWAY);

    @Test
    void rowsWrittenAfterALostTruncateStayOnDisk() {
        executeAndForceRecovery("TRUNCATE orders", "INSERT INTO orders (amount) SELECT 20 FROM generate_series(1, 5)");
        runForSeconds(Integer.getInteger("tmp.wait", 90));
        int rowCount = stopDataNodeAndCountStoredRows();

        // Only the row from before the TRUNCATE remains.
        knownBug.expectIntermittentFailure("actual: 1 to be greater");
        assertThat(rowCount).isGreaterThanOrEqualTo(5);
    }

    @Test
    void sequenceRepeatsNoValueIfOverHalfOfItsRangeWasLost() {
        ScriptedSession session =
                executeAndForceRecovery("INSERT INTO orders (amount) SELECT 20 FROM generate_series(1, 24000)");
        int maxId = session.queryInt("SELECT max(id) FROM orders");
        int nextId = session.queryInt("SELECT nextval('orders_id_seq')");

        knownBug.expectFailure("to be greater than");
        assertThat(nextId).isGreaterThan(maxId);
    }

    /** Runs {@code statements} while node 2 is down, recovers from its controller log, and returns a new session. */
    private ScriptedSession executeAndForceRecovery(String... statements) {
        startCluster(4, DEFAULT_SETTINGS, id -> id == DATA_NODE_ID ? DATA_ROLES : List.of(Role.CONTROLLER));
        ScriptedSession session = openSession(DATA_NODE_ID);
        session.execute(
                "SET lockstep.atomicity = 'per_key'",
                "CREATE TABLE orders (id smallserial PRIMARY KEY, amount int)",
                "INSERT INTO orders VALUES (0, 10)");
        runForSeconds(30);
        simulation.node(2).crash();
        runForSeconds(30);
        session.execute(statements);
        runForSeconds(5);
        cluster.stopAndLoseNodes(List.of(0, 1));
        cluster.startNodesAndWait();
        runForSeconds(10);
        return openSession(DATA_NODE_ID);
    }

    private int stopDataNodeAndCountStoredRows() {
        cluster.shutDownNode(DATA_NODE_ID);
        simulation.runUntil(() -> !simulation.node(DATA_NODE_ID).isRunning(), SimulatedCluster.RECOVERY_TIMEOUT);
        StateStoreFactory stores = simulation.node(DATA_NODE_ID).stateStores();
        List<byte[]> keys = new ArrayList<>();
        for (String name : stores.listNames()) {
            if (!name.startsWith("shard")) {
                continue;
            }
            try (StateStore store = stores.open(name)) {
                for (int shardId = 0; shardId < cluster.shardCount(); shardId++) {
                    byte[] prefix = StorageKeys.forRows(shardId);
                    store.scan(prefix, KeyCodec.prefixEnd(prefix), false, (key, _) -> keys.add(key));
                }
            }
        }
        return keys.size();
    }
}
