package io.lockstep.testing.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.lockstep.protocol.view.ViewMessage;
import io.lockstep.runtime.rpc.RpcEndpoint;
import io.lockstep.simulation.SimulatedNetwork;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** All replicas of a view restart between two pages of one read, and so lose its cut. */
class PagedReadSimulationTest extends ScriptedSimulationBase {
    private ScriptedSession session;

    @BeforeEach
    void createView() {
        session = startClusterWithGateway();
        session.execute(
                "SET lockstep.wait_timeout = '60s'",
                "CREATE TABLE orders (customer_id int, id int, PRIMARY KEY (customer_id, id))",
                "INSERT INTO orders SELECT 1, generate_series(1, 9000)",
                "CREATE MATERIALIZED VIEW history AS TABLE orders",
                "CREATE INDEX ON history (customer_id, id)");
    }

    @Test
    void smallResultIsReadAgainAtANewerCut() {
        assertThat(queryAcrossRestart("SELECT id FROM history WHERE customer_id = 1 AND id % 3000 = 0"))
                .isEqualTo("6000;9000");
    }

    @Test
    void smallResultOfSeveralInputsIsReadAgainAtANewerCut() {
        assertThat(queryAcrossRestart(
                        "SELECT 0 UNION ALL SELECT id FROM history WHERE customer_id = 1 AND id % 3000 = 0"))
                .isEqualTo("0;6000;9000");
    }

    @Test
    void resultWhoseRowsWereSentIsNotRepeated() {
        assertThat(queryAcrossRestart("SELECT id, repeat('x', 100) FROM history WHERE customer_id = 1"))
                .isEqualTo("ERROR 72000");
    }

    @Test
    void largeResultKeepsItsCut() {
        String result = queryAcrossRestart("SELECT id, repeat('x', 100) FROM history WHERE customer_id = 1");

        knownBug.expectFailure("ERROR 72000");
        assertThat(result.split(";")).hasSize(9000);
    }

    @Test
    void writeReadsItsSourceAgainAtANewerCut() {
        assertThat(queryAcrossRestart("INSERT INTO orders SELECT 2, id FROM history"
                        + " WHERE customer_id = 1 AND id % 3000 = 0 RETURNING id"))
                .isEqualTo("6000;9000");
        assertThat(session.query("SELECT id FROM orders WHERE customer_id = 2")).isEqualTo("6000;9000");
    }

    @Test
    void writeDiscardsTheRowsThatItHasOnlyBuffered() {
        session.execute("CREATE TABLE copies (customer_id int, id serial, PRIMARY KEY (customer_id, id))");

        assertThat(queryAcrossRestart("INSERT INTO copies SELECT customer_id FROM history WHERE customer_id = 1"))
                .isEmpty();
        assertThat(session.queryInt("SELECT count(*) FROM copies WHERE customer_id = 1"))
                .isEqualTo(8999);
    }

    @Test
    void writeThatHasSentRowsIsNotRepeated() {
        assertThat(queryAcrossRestart("INSERT INTO orders SELECT 2, generate_series(3 * id, 3 * id + 2)"
                        + " FROM history WHERE customer_id = 1"))
                .isEqualTo("ERROR 72000");
        assertThat(session.queryInt("SELECT count(*) FROM orders WHERE customer_id = 2"))
                .isZero();
    }

    @Test
    void cursorWhoseGenerationIsGoneReportsAnExpiredCut() {
        session.execute(
                "BEGIN",
                "DECLARE pages CURSOR FOR SELECT id, repeat('x', 100) FROM history WHERE customer_id = 1",
                "FETCH 1 FROM pages");
        simulation.network().partition(List.of(GATEWAY_ID), List.of(0, 1, 2));
        openSession(0).execute("REFRESH MATERIALIZED VIEW history");
        runForSeconds(120);
        simulation.network().heal();
        runForSeconds(10);

        assertThat(session.query("FETCH ALL FROM pages")).isEqualTo("ERROR 72000");
    }

    private String queryAcrossRestart(String sql) {
        AtomicBoolean hasRequestedSecondPage = new AtomicBoolean();
        simulation.network().setInterceptor((sender, _, message) -> {
            if (sender.nodeId() == GATEWAY_ID
                    && message instanceof RpcEndpoint.Request request
                    && request.listBodies().stream()
                            .anyMatch(body -> body instanceof ViewMessage.Read read
                                    && read.request().isExactCut())) {
                hasRequestedSecondPage.set(true);
                return null;
            }
            return message instanceof ViewMessage.PinCuts ? null : message;
        });
        session.sendQuery(sql);
        simulation.runUntil(hasRequestedSecondPage::get, SimulatedCluster.RECOVERY_TIMEOUT);
        openSession(0).execute("DELETE FROM orders WHERE customer_id = 1 AND id = 3000");
        List.of(0, 1, 2).forEach(nodeId -> simulation.node(nodeId).kill());
        cluster.startNodesAndWait();
        runForSeconds(3);
        simulation.network().setInterceptor(SimulatedNetwork.Interceptor.NONE);
        return session.awaitResult();
    }
}
