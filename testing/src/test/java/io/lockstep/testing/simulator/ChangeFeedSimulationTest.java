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

    private long completedCut;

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

    @Test
    void resumesAfterAnHourAndUnrelatedDdl() {
        startClusterWithGateway();
        ScriptedSession session = openSession(0);
        session.execute(
                "CREATE TABLE t (k int PRIMARY KEY, v int)",
                "CREATE MATERIALIZED VIEW total AS SELECT sum(v) FROM t",
                "INSERT INTO t VALUES (0, 1)");
        subscribe(new SqlClient(cluster, GATEWAY_ID), "total");
        runForSeconds(2);
        simulation.node(GATEWAY_ID).kill();
        session.execute("CREATE TABLE other (k int PRIMARY KEY)", "ALTER TABLE t ADD note text");
        List<String> expectedChanges = new ArrayList<>();
        for (int sum = 2; sum <= 7; sum++) {
            session.execute("INSERT INTO t VALUES (" + sum + ", 1)");
            expectedChanges.addAll(List.of("-1," + (sum - 1), "1," + sum));
            runForSeconds(600);
            if (sum <= 4) {
                simulation.node(sum - 2).kill();
                cluster.startNodesAndWait();
                session = openSession(0);
            }
        }
        changes.clear();

        String resumption = "total AFTER " + completedCut;
        subscribe(new SqlClient(cluster, 1), resumption);
        runForSeconds(5);
        assertThat(changes).isEqualTo(expectedChanges);
        changes.clear();
        subscribe(new SqlClient(cluster, 1), resumption);
        runForSeconds(5);

        assertThat(changes).isEqualTo(expectedChanges);
    }

    @Test
    void releasesItsChangesAndItsDataflowAfterTheRetention() {
        ScriptedSession session = startCluster();
        session.execute("ALTER SYSTEM SET feed_retention_seconds = 100", "CREATE TABLE t (k int PRIMARY KEY)");
        SqlClient subscriber = new SqlClient(cluster, 0);
        subscribe(subscriber, "t");
        runForSeconds(2);
        long firstCut = completedCut;
        for (int key = 0; key < 30; key++) {
            session.execute("INSERT INTO t VALUES (" + key + ")");
            runForSeconds(10);
        }
        assertThat(session.query("COPY (SUBSCRIBE t AFTER " + firstCut + ") TO STDOUT"))
                .isEqualTo("ERROR 72000");

        subscriber.close();
        runForSeconds(90);
        assertThat(countDataflows()).isEqualTo(1);
        runForSeconds(20);
        assertThat(countDataflows()).isZero();
    }

    @Test
    void keepsOneFeedOfARelationWithoutSubscribers() {
        startCluster().execute("CREATE TABLE t (k int PRIMARY KEY)");
        for (int count = 0; count < 3; count++) {
            SqlClient subscriber = new SqlClient(cluster, count);
            subscribe(subscriber, "t");
            runForSeconds(2);
            subscriber.close();
        }
        runForSeconds(2);

        assertThat(countDataflows()).isEqualTo(1);
    }

    @Test
    void refusesToResumeAcrossAChangeOfItsRelation() {
        ScriptedSession session = startCluster();
        session.execute("CREATE TABLE t (k int PRIMARY KEY)", "CREATE TABLE u (k int PRIMARY KEY)");
        for (String relation : List.of("t", "u")) {
            SqlClient subscriber = new SqlClient(cluster, 0);
            subscribe(subscriber, relation);
            runForSeconds(2);
            subscriber.close();
        }

        session.execute("ALTER TABLE t RENAME TO old; ALTER TABLE u RENAME TO t");

        for (int attempt = 0; attempt < 2; attempt++) {
            assertThat(session.query("COPY (SUBSCRIBE t AFTER " + completedCut + ") TO STDOUT"))
                    .isEqualTo("ERROR 72000");
        }
        assertThat(countDataflows()).isZero();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void coversSeveralRelations(int projectorPartitions) {
        ScriptedSession session = startCluster();
        session.execute(
                "ALTER SYSTEM SET projector_partitions = " + projectorPartitions,
                "CREATE TYPE size AS ENUM ('small')",
                "CREATE TABLE a (k int PRIMARY KEY, at timestamptz, size size)",
                "CREATE TABLE b (name text, k int PRIMARY KEY, a int)",
                "CREATE MATERIALIZED VIEW total AS SELECT count(*) FROM b",
                "INSERT INTO a VALUES (1, '2024-03-05 10:00+00', 'small')");
        SqlClient subscriber = new SqlClient(cluster, 0);
        subscribe(subscriber, "a, b, total");
        runForSeconds(2);
        subscriber.close();
        changes.replaceAll(change -> change.replace("\"", ""));
        assertThat(changes).contains("1,a,{k:1,at:2024-03-05T10:00:00+00:00,size:small}", "1,total,{count:0}");
        changes.clear();

        session.execute(
                "CREATE SEQUENCE unrelated", "BEGIN; DELETE FROM a; INSERT INTO b VALUES ('x', 2, NULL); COMMIT");
        subscribe(new SqlClient(cluster, 1), "total, b, a AFTER " + completedCut);
        runForSeconds(2);

        changes.replaceAll(change -> change.replace("\"", ""));
        assertThat(changes.subList(0, 2))
                .containsExactlyInAnyOrder("-1,a,{k:1,at:2024-03-05T10:00:00+00:00,size:small}", "-1,total,{count:0}");
        assertThat(changes.subList(2, changes.size()))
                .containsExactlyInAnyOrder("1,b,{name:x,k:2,a:null}", "1,total,{count:1}");
    }

    private int countDataflows() {
        return openSession(0).queryInt("SELECT count(*) FROM lockstep.change_feeds");
    }

    private void subscribe(SqlClient subscriber, String relation) {
        subscriber.setCopyListener(row -> {
            String change = row.substring(row.indexOf(',') + 1).strip();
            if (!change.startsWith("0,")) {
                changes.add(change);
            } else {
                completedCut = Long.parseLong(row.substring(0, row.indexOf(',')));
            }
        });
        subscriber.execute(
                List.of(new SqlClient.Statement("COPY (SUBSCRIBE " + relation + ") TO STDOUT (FORMAT csv)")),
                TIMEOUT,
                response -> changes.add(response.toString()));
    }
}
