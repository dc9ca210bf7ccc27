package io.lockstep.testing.simulator;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What {@code SUBSCRIBE} delivers over unusual rows, schema changes and drains. */
class ChangeFeedSimulationTest extends ScriptedSimulationBase {
    private static final Duration TIMEOUT = Duration.ofMinutes(5);

    /** The changes without their cuts, and the error that ended the feed. */
    private final List<String> changes = new ArrayList<>();

    @Test
    void deliversAWideFirstColumn() {
        startCluster()
                .execute(
                        "CREATE TABLE documents (body text, id int PRIMARY KEY)",
                        "INSERT INTO documents VALUES (repeat('x', 5000000), 1)");

        subscribe(new SqlClient(cluster, 0), "documents");
        runForSeconds(5);

        assertThat(changes).map(change -> change.replaceAll("x+", "x")).containsExactly("1,x,1");
    }

    @Test
    void omitsAChangeOfADroppedColumn() {
        ScriptedSession session = startCluster();
        session.execute(
                "CREATE TABLE items (id int PRIMARY KEY, note text, price int)",
                "INSERT INTO items VALUES (1, 'dropped', 10)",
                "ALTER TABLE items DROP COLUMN note");
        subscribe(new SqlClient(cluster, 0), "items");
        runForSeconds(2);

        session.execute("BEGIN", "DELETE FROM items WHERE id = 1", "INSERT INTO items VALUES (1, 10)", "COMMIT");
        runForSeconds(2);
        session.execute("INSERT INTO items VALUES (2, 20)");
        runForSeconds(2);

        assertThat(changes).containsExactly("1,1,10", "1,2,20");
    }

    @Test
    void usesTheSchemaOfItsToken() {
        startCluster()
                .execute(
                        "CREATE TABLE prices (price int PRIMARY KEY)",
                        "CREATE TABLE raised (price int PRIMARY KEY)",
                        "INSERT INTO prices VALUES (220)",
                        "INSERT INTO raised VALUES (240)");
        SqlClient subscriber = new SqlClient(cluster, 2);
        cluster.executeAndWait(subscriber, TIMEOUT, "SET lockstep.read_consistency = 'latest'");
        simulation.network().partition(List.of(0, 1), List.of(2));
        openSession(0).execute("ALTER TABLE prices RENAME TO old", "ALTER TABLE raised RENAME TO prices");
        simulation.schedule(SECONDS.toNanos(1), simulation.network()::heal);

        subscribe(subscriber, "prices");
        runForSeconds(10);

        assertThat(changes).containsExactly("1,240");
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void continuesAcrossTheDrainOfItsProjectors(int projectorPartitions) {
        ScriptedSession session = startCluster(5);
        session.execute(
                "CREATE TABLE orders (id int PRIMARY KEY)",
                "CREATE MATERIALIZED VIEW totals AS SELECT count(*) FROM orders");
        String drainedIds = session.execute(
                "SELECT string_agg(node_id::text, ',') FROM lockstep.nodes WHERE hosted_roles LIKE '%projector%'");
        subscribe(new SqlClient(cluster, 0), "totals");
        runForSeconds(2);
        session.execute("ALTER SYSTEM SET projector_partitions = " + projectorPartitions);
        for (String nodeId : drainedIds.split(",", -1)) {
            session.execute("ALTER SYSTEM SET drain_node = " + nodeId);
        }
        List<String> expectedChanges = new ArrayList<>(List.of("1,0"));
        for (int count = 1; count <= 30; count++) {
            session.execute("INSERT INTO orders VALUES (" + count + ")");
            runForSeconds(1);
            expectedChanges.addAll(List.of("-1," + (count - 1), "1," + count));
        }

        assertThat(session.execute(
                        "SELECT DISTINCT hosted_roles FROM lockstep.nodes WHERE node_id IN (" + drainedIds + ")"))
                .isEmpty();
        assertThat(changes).containsExactlyInAnyOrderElementsOf(expectedChanges);
    }

    private void subscribe(SqlClient subscriber, String relation) {
        subscriber.setCopyListener(row -> {
            String change = row.substring(row.indexOf(',') + 1).strip();
            if (!change.startsWith("0,")) {
                changes.add(change);
            }
        });
        subscriber.execute(
                List.of(new SqlClient.Statement("COPY (SUBSCRIBE " + relation + ") TO STDOUT (FORMAT csv)")),
                TIMEOUT,
                response -> changes.add(response.toString()));
    }
}
