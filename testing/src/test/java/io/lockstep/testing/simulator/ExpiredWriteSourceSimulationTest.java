package io.lockstep.testing.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.lockstep.protocol.shard.ScanPage;
import io.lockstep.protocol.shard.ShardMessage;
import io.lockstep.runtime.Message;
import io.lockstep.runtime.rpc.RpcEndpoint;
import io.lockstep.simulation.SimulatedNetwork;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The shards no longer have the cut at which a write scans its source, or a new constraint its table. */
class ExpiredWriteSourceSimulationTest extends ScriptedSimulationBase {
    private static final String ADD_TOTAL =
            "UPDATE accounts SET balance = balance + (SELECT sum(amount) FROM bonuses) WHERE id = 1";

    private ScriptedSession session;
    private int refusalCount;

    @BeforeEach
    void createTables() {
        session = startClusterWithGateway();
        session.execute(
                "SET lockstep.atomicity = 'per_key'",
                "CREATE TABLE accounts (id int PRIMARY KEY, balance int)",
                "CREATE TABLE bonuses (id int PRIMARY KEY, account_id int, amount int)",
                "INSERT INTO accounts VALUES (1, 100)",
                "INSERT INTO bonuses VALUES (2, 1, 10)");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                ADD_TOTAL,
                "UPDATE accounts SET balance = balance + amount FROM bonuses WHERE accounts.id = account_id",
                "UPDATE accounts SET balance = balance + 20 WHERE balance > 0"
            })
    void writeRunsOnceAtANewerCut(String sql) {
        assertThat(queryWithExpiredCut(sql)).isEmpty();
        assertThat(session.query("TABLE accounts")).isEqualTo("1,120");
    }

    @Test
    void earlierWriteOfTheBlockRunsOnce() {
        assertThat(queryWithExpiredCut(
                        "BEGIN; UPDATE accounts SET balance = balance + 1 WHERE id = 1; " + ADD_TOTAL + "; COMMIT"))
                .isEmpty();
        assertThat(session.query("TABLE accounts")).isEqualTo("1,121");
    }

    @Test
    void newConstraintIsCheckedAtANewerCut() {
        assertThat(queryWithExpiredCut("ALTER TABLE accounts ADD CHECK (balance > 0)"))
                .isEmpty();
        assertThat(session.query("INSERT INTO accounts VALUES (2, 0)")).isEqualTo("ERROR 23514");
    }

    @Test
    void violatedConstraintIsRefusedAtANewerCut() {
        assertThat(queryWithExpiredCut("ALTER TABLE accounts ADD CHECK (balance < 0)"))
                .isEqualTo("ERROR 23514");
    }

    private String queryWithExpiredCut(String sql) {
        simulation.network().setInterceptor((_, _, message) -> {
            if (message instanceof RpcEndpoint.Response(long callId, Message body)
                    && (body instanceof ScanPage || body instanceof ShardMessage.GroupScanPage)) {
                refusalCount++;
                return new RpcEndpoint.Response(callId, new ShardMessage.ScanRefusal(/* expired= */ true));
            }
            return message;
        });
        session.sendQuery(sql);
        runForSeconds(1);
        assertThat(refusalCount).isGreaterThanOrEqualTo(DEFAULT_SETTINGS.replicationFactor());
        simulation.network().setInterceptor(SimulatedNetwork.Interceptor.NONE);
        openSession(0).execute("UPDATE bonuses SET amount = 20 WHERE id = 2");
        return session.awaitResult();
    }
}
