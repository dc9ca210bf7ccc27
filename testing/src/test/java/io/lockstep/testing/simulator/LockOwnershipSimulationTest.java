package io.lockstep.testing.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.lockstep.controller.feed.FeedMessage;
import io.lockstep.protocol.cluster.Role;
import io.lockstep.protocol.stream.StreamMessage;
import io.lockstep.simulation.SimulatedNetwork;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Advisory, table and row locks have one holder, and end when it releases them. */
class LockOwnershipSimulationTest extends ScriptedSimulationBase {
    private ScriptedSession owner;
    private ScriptedSession other;

    @BeforeEach
    void createTable() {
        // Views have a node of their own, so that the network can stall a build.
        startCluster(5, DEFAULT_SETTINGS, id -> switch (id) {
            case GATEWAY_ID -> List.of(Role.GATEWAY);
            case 4 -> List.of(Role.VIEW);
            default -> List.of(Role.CONTROLLER, Role.SHARD, Role.PROJECTOR, Role.GATEWAY);
        });
        owner = openSession(GATEWAY_ID);
        other = openSession(0);
        owner.execute("CREATE TABLE lines (k int, i int, PRIMARY KEY (k, i))", "INSERT INTO lines VALUES (7, 1)");
    }

    @Test
    void advisoryLockHasOneHolderAfterALongPartition() {
        isolateNode(GATEWAY_ID);
        runForSeconds(42);
        // The request must reach the controller before the node's first heartbeat.
        simulation
                .network()
                .setInterceptor((sender, _, message) ->
                        sender.nodeId() == GATEWAY_ID && message instanceof FeedMessage ? null : message);
        simulation.network().heal();
        owner.sendQuery("SELECT pg_try_advisory_lock(1)");
        runForSeconds(5);
        simulation.network().setInterceptor(SimulatedNetwork.Interceptor.NONE);
        boolean isGranted = owner.awaitResult().equals("t");
        runForSeconds(30);
        boolean isHeldByOwner = isGranted && owner.query("SELECT 1").equals("1");
        boolean isHeldByOther = other.execute("SELECT pg_try_advisory_lock(1)").equals("t");

        assertThat(List.of(isHeldByOwner, isHeldByOther)).containsOnlyOnce(true);
    }

    @Test
    void advisoryLockIsTakenOnceIfDdlCommitsDuringTheWait() {
        other.execute("SELECT pg_advisory_lock(7)");
        owner.sendQuery("SELECT pg_advisory_lock(k) FROM lines WHERE i = 1");
        runForSeconds(2);
        other.execute("CREATE TABLE unrelated (id int PRIMARY KEY)", "SELECT pg_advisory_unlock(7)");
        assertThat(owner.awaitResult()).doesNotStartWith("ERROR");
        assertThat(owner.execute("SELECT pg_advisory_unlock(7)")).isEqualTo("t");
        String isFree = other.execute("SELECT pg_try_advisory_lock(7)");

        assertThat(isFree).isEqualTo("t");
    }

    @Test
    void advisoryLockHasOneHolderIfItsGrantPrecedesALongPause() {
        delayMessagesFrom(GATEWAY_ID, Duration.ofMillis(100));
        owner.sendQuery("SELECT pg_try_advisory_lock(1)");
        simulation.runFor(Duration.ofMillis(50));
        simulation.node(GATEWAY_ID).pauseFor(Duration.ofSeconds(42));
        runForSeconds(40);
        assertThat(other.execute("SELECT pg_try_advisory_lock(1)")).isEqualTo("t");

        assertThat(owner.awaitResult()).isNotEqualTo("t");
    }

    @Test
    void advisoryLockIsReleasedIfItsRowIsDeletedDuringTheWait() {
        other.execute("SELECT pg_advisory_lock(7)");
        owner.sendQuery("SELECT k, pg_advisory_lock(k) FROM lines WHERE i = 1");
        runForSeconds(2);
        other.execute("DELETE FROM lines WHERE k = 7", "SELECT pg_advisory_unlock(7)");
        boolean isHeldByOwner = owner.awaitResult().startsWith("7");
        runForSeconds(1);
        boolean isHeldByOther = other.execute("SELECT pg_try_advisory_lock(7)").equals("t");

        assertThat(List.of(isHeldByOwner, isHeldByOther)).containsOnlyOnce(true);
    }

    @Test
    void advisoryLockIsReleasedOnceIfItsStatementRestarts() {
        owner.execute("SELECT pg_advisory_lock(7)", "SELECT pg_advisory_lock(7)");
        owner.sendQuery("SELECT pg_advisory_unlock(k), pg_sleep(2) FROM lines WHERE i = 1");
        runForSeconds(1);
        other.execute("CREATE TABLE unrelated (id int PRIMARY KEY)");
        assertThat(owner.awaitResult()).startsWith("t");

        assertThat(other.execute("SELECT pg_try_advisory_lock(7)")).isEqualTo("f");
    }

    @Test
    void tableLockEndsWithATransactionThatAPartitionInterrupts() {
        owner.execute(
                "BEGIN",
                "ALTER TABLE lines ADD COLUMN note text",
                "CREATE MATERIALIZED VIEW copies AS SELECT k, i FROM lines");
        // The write publishes the DDL with a table lock. Its build stalls until after the rollback.
        simulation.network().setInterceptor((_, _, message) -> message instanceof StreamMessage ? null : message);
        owner.sendQuery("INSERT INTO lines VALUES (8, 1)");
        runForSeconds(1);
        assertThat(owner.hasResponse()).isFalse();
        isolateNode(GATEWAY_ID);
        runForSeconds(18);
        simulation.network().heal();
        assertThat(owner.awaitResult()).startsWith("ERROR");
        owner.sendQuery("ROLLBACK");
        runForSeconds(5);
        simulation.network().setInterceptor(SimulatedNetwork.Interceptor.NONE);
        assertThat(owner.awaitResult()).isEmpty();
        owner.close();
        runForSeconds(60);
        String result = other.query("INSERT INTO lines VALUES (9, 1) RETURNING k");

        assertThat(result).isEqualTo("9");
    }

    @Test
    void writeReadsItsOwnKeyUnderItsLock() {
        String append = "INSERT INTO lines SELECT 7, max(i) + 1 FROM lines WHERE k = 7 RETURNING i";
        owner.execute("BEGIN", append);
        other.sendQuery(append);
        runForSeconds(1);
        owner.execute("COMMIT");
        String result = other.awaitResult();

        assertThat(result).isEqualTo("3");
    }
}
