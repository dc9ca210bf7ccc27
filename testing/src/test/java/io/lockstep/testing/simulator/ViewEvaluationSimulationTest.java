package io.lockstep.testing.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.lockstep.protocol.stream.Frame;
import io.lockstep.protocol.stream.StreamMessage;
import io.lockstep.simulation.SimulatedNetwork;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Views and their audit over rows that are hard to evaluate or to compare. */
class ViewEvaluationSimulationTest extends ScriptedSimulationBase {
    private ScriptedSession session;

    @BeforeEach
    void startNodes() {
        session = startCluster();
    }

    @Test
    void leftJoinViewSkipsTheUntakenBranch() {
        session.execute(
                "CREATE TABLE products (product_id int PRIMARY KEY, price int)",
                "CREATE TABLE orders (id int PRIMARY KEY, product_id int, total int, quantity int)",
                "CREATE MATERIALIZED VIEW unit_prices AS SELECT id, CASE WHEN quantity > 0 THEN total / quantity"
                        + " ELSE price END AS unit_price FROM orders LEFT JOIN products USING (product_id)",
                "INSERT INTO products VALUES (2, 70)",
                "INSERT INTO orders VALUES (7, 2, 0, 0)");
        String result = session.query("SELECT unit_price FROM unit_prices WHERE id = 7");

        assertThat(result).isEqualTo("70");
    }

    @Test
    void viewMayHaveThousandsOfConjuncts() {
        String conjuncts =
                IntStream.range(0, 20_000).mapToObj(value -> "v <> " + value).collect(Collectors.joining(" AND "));
        session.execute(
                "CREATE TABLE items (id int PRIMARY KEY, v int)",
                "CREATE TABLE stock (id int PRIMARY KEY)",
                "CREATE MATERIALIZED VIEW selected AS SELECT id FROM items JOIN stock USING (id) WHERE " + conjuncts
                        + " AND v IN (SELECT id FROM stock) AND v <> 20001",
                "SET lockstep.atomicity = 'per_key'",
                "INSERT INTO stock VALUES (1), (19999), (20000), (20001)",
                "INSERT INTO items VALUES (1, -1), (19999, 19999), (20000, 20000), (20001, 20001)");

        assertThat(session.query("SELECT id FROM selected")).isEqualTo("20000");
    }

    @Test
    void upperViewIgnoresRowsThatTheLowerViewExcludes() {
        session.execute(
                "CREATE TABLE attributes (attribute_id int PRIMARY KEY, kind text)",
                "CREATE TABLE properties (id int, attribute_id int, value text, PRIMARY KEY (id, attribute_id))",
                "CREATE MATERIALIZED VIEW numbers AS SELECT id, attribute_id, value::integer AS number"
                        + " FROM properties JOIN attributes USING (attribute_id) WHERE kind = 'integer'",
                "CREATE MATERIALIZED VIEW large_numbers AS SELECT id, number FROM numbers WHERE number > 10",
                "INSERT INTO attributes VALUES (1, 'integer')",
                "INSERT INTO attributes VALUES (2, 'text')",
                "INSERT INTO properties VALUES (7, 1, '42')",
                "INSERT INTO properties VALUES (8, 2, 'red')");
        assertThat(session.execute("SELECT number FROM numbers")).isEqualTo("42");
        String result = session.query("SELECT number FROM large_numbers WHERE id = 7");

        assertThat(result).isEqualTo("42");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT id FROM integer_properties WHERE value::integer > 10",
                "SELECT id FROM joined_properties WHERE value::integer > 10",
                "SELECT p.id FROM joined_properties p JOIN limits l ON l.id = p.value::integer WHERE l.id = 42",
                "WITH numbers AS MATERIALIZED (SELECT id, value::integer AS number FROM properties JOIN kinds USING (kind)"
                        + " WHERE is_numeric) SELECT id FROM numbers WHERE number > 10"
            })
    void filterSkipsRowsThatItsInputExcludes(String query) {
        session.execute(
                "SET lockstep.atomicity = 'per_key'",
                "CREATE TABLE kinds (kind text PRIMARY KEY, is_numeric boolean)",
                "CREATE TABLE properties (id int PRIMARY KEY, kind text, value text)",
                "CREATE TABLE limits (id int PRIMARY KEY)",
                "CREATE MATERIALIZED VIEW integer_properties AS SELECT * FROM properties WHERE kind = 'integer'",
                "CREATE MATERIALIZED VIEW joined_properties AS SELECT id, value FROM properties JOIN kinds USING (kind)",
                "CREATE MATERIALIZED VIEW results AS " + query,
                "INSERT INTO kinds VALUES ('integer', true)",
                "INSERT INTO limits VALUES (42)",
                "INSERT INTO properties VALUES (7, 'integer', '42'), (8, 'text', 'red'), (9, NULL, 'blue')");

        assertThat(session.query("SELECT id FROM results")).isEqualTo("7");
        assertThat(session.query(query)).isEqualTo("7");
        assertThat(session.query("SELECT lockstep.verify('results') ->> 'mismatch_count'"))
                .isEqualTo("0");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT product_id, min(price) || ' to ' || max(price) AS label FROM offers GROUP BY 1",
                "SELECT min(price)::text AS low, max(price)::text AS high, max(weight)::text FROM offers",
                "SELECT product_id, min(weight)::text AS low, max(weight)::text AS high FROM offers GROUP BY 1",
                "SELECT product_id, price::text AS label, count(*) FROM offers GROUP BY product_id, price",
                "SELECT price::text AS label, weight::text, count(*) FROM offers GROUP BY price, weight",
                "SELECT product_id, scale(price) FROM (SELECT DISTINCT product_id, price FROM offers) prices",
                "SELECT product_id, sum(DISTINCT price)::text AS total, max(DISTINCT price)::text FROM offers GROUP BY 1",
                "SELECT product_id, prices::text FROM (SELECT DISTINCT product_id, ARRAY[price] AS prices FROM offers) p",
                "SELECT price::text FROM (SELECT DISTINCT price FROM (SELECT price FROM offers LIMIT 3) first) prices",
                "SELECT price::text FROM (SELECT price FROM offers UNION SELECT 9.5000) prices",
                "SELECT price::text FROM (SELECT * FROM (SELECT price FROM offers UNION ALL SELECT 9.5) p"
                        + " ORDER BY price LIMIT 2) cheapest"
            })
    void auditAcceptsEitherSpellingOfEqualNumerics(String query) {
        session.execute(
                "SET lockstep.atomicity = 'per_key'",
                "CREATE TABLE offers (product_id int, seller_id int, price numeric, weight float8,"
                        + " PRIMARY KEY (product_id, seller_id))",
                "INSERT INTO offers VALUES (1, 1, 9.5, 0), (1, 2, 9.50, '-0'), (2, 1, 9.500, '-0'), (2, 2, 9.5, 0)",
                "CREATE MATERIALIZED VIEW labels AS " + query,
                "INSERT INTO offers VALUES (3, 1, 9.50, '-0'), (3, 2, 9.5, 0), (3, 3, 9.500, 0)",
                "DELETE FROM offers WHERE product_id = 3 AND seller_id = 2");

        assertThat(session.execute("SELECT lockstep.verify('labels')")).contains("\"mismatch_count\": 0");
    }

    @Test
    void verifyReportsAWrongIndexKey() {
        session.execute(
                "CREATE TABLE accounts (name text PRIMARY KEY)", "CREATE MATERIALIZED VIEW names AS TABLE accounts");
        simulation
                .network()
                .setInterceptor((_, _, message) -> message instanceof StreamMessage.Frames batch
                        ? new StreamMessage.Frames(
                                batch.subscriptionIds(),
                                batch.frames().stream()
                                        .map(ViewEvaluationSimulationTest::corruptIndexKey)
                                        .toList(),
                                batch.progress())
                        : message);
        session.execute("INSERT INTO accounts VALUES ('customer-2')");
        runForSeconds(1);
        simulation.network().setInterceptor(SimulatedNetwork.Interceptor.NONE);
        assertThat(cluster.nodeIds())
                .map(nodeId -> openSession(nodeId).query("SELECT name FROM names WHERE name = 'customer-3'"))
                .contains("customer-2");

        assertThat(session.execute("SELECT lockstep.verify('names') ->> 'detail'"))
                .contains("unexpected row (customer-2) under a wrong index key");
        runForSeconds(10);
        assertThat(cluster.nodeIds())
                .map(nodeId -> openSession(nodeId).query("SELECT name FROM names WHERE name = 'customer-2'"))
                .containsOnly("customer-2");
    }

    @ParameterizedTest
    @ValueSource(strings = {"ASC", "DESC"})
    void longIndexKeyFailsOnlyTheReadsOfItsRow(String direction) {
        session.execute(
                "ALTER SYSTEM SET view_partitions = 2",
                "ALTER SYSTEM SET projector_partitions = 2",
                "CREATE TABLE documents (id int PRIMARY KEY, size int)",
                "CREATE MATERIALIZED VIEW bodies AS SELECT repeat('x', size) AS body, id FROM documents",
                "CREATE INDEX ON bodies (body " + direction + ")",
                "INSERT INTO documents VALUES (1, 1)",
                "INSERT INTO documents VALUES (2, 5000000)");

        assertThat(session.query("SELECT id FROM bodies WHERE body = 'x'")).isEqualTo("1");
        assertThat(session.query("SELECT id FROM bodies WHERE body < 'xx'")).isEqualTo("1");
        assertThat(List.of(
                        "true",
                        "body > 'x'",
                        "body = repeat('x', 5000000)",
                        "body > repeat('x', 4500000)",
                        "body < repeat('x', 6000000)"))
                .map(condition -> session.query("SELECT id FROM bodies WHERE " + condition))
                .containsOnly("ERROR 54000");
        session.execute("UPDATE documents SET size = 2 WHERE id = 2");
        assertThat(session.query("SELECT count(*) FROM bodies")).isEqualTo("2");
    }

    /** The directory, which cannot be evicted, holds as much of an error's key as it shares with its neighbour. */
    @Test
    void manyLongIndexKeysKeepTheirReplicas() {
        session.execute(
                "CREATE TABLE documents (id int PRIMARY KEY, size int)",
                "CREATE MATERIALIZED VIEW bodies AS"
                        + " SELECT repeat('x', size) || id::text || repeat('x', size / 10) AS body, id FROM documents",
                "INSERT INTO documents VALUES (0, 1)");
        for (int id = 1; id <= 10; id++) {
            session.execute("INSERT INTO documents VALUES (" + id + ", 4000000)");
        }
        runForSeconds(30);

        assertThat(session.query("SELECT id FROM bodies WHERE body = 'x0'")).isEqualTo("0");
        assertThat(session.query("SELECT count(*) FROM bodies")).isEqualTo("ERROR 54000");
    }

    @Test
    void failedRowDoesNotFailAKeyWithTheSameLongPrefix() {
        session.execute(
                "CREATE TABLE documents (id int PRIMARY KEY)",
                "CREATE MATERIALIZED VIEW bodies AS"
                        + " SELECT repeat('x', 3000) || id::text AS body, 1 / id AS ratio FROM documents",
                "INSERT INTO documents VALUES (0)",
                "INSERT INTO documents VALUES (1)");
        String query = "SELECT ratio FROM bodies WHERE body = repeat('x', 3000) || ";

        assertThat(session.query(query + "'1'")).isEqualTo("1");
        assertThat(session.query(query + "'0'")).isEqualTo("ERROR 22012");
    }

    @Test
    void rowThatFailsInAFilterDoesNotBlockOtherKeys() {
        session.execute(
                "CREATE TABLE documents (id int PRIMARY KEY, size int)",
                "CREATE MATERIALIZED VIEW small_documents AS SELECT id FROM documents WHERE 10 / size > 1",
                "INSERT INTO documents VALUES (1, 1)",
                "INSERT INTO documents VALUES (2, 0)");
        String result = session.query("SELECT id FROM small_documents WHERE id = 1");

        knownBug.expectFailure("ERROR 22012");
        assertThat(result).isEqualTo("1");
    }

    @Test
    void acceptedRowDoesNotBlockAView() {
        session.execute(
                "CREATE TABLE documents (id int PRIMARY KEY, size int)",
                "CREATE MATERIALIZED VIEW bodies AS SELECT id, repeat('x', size) AS body FROM documents",
                "INSERT INTO documents VALUES (1, 1)");
        // This row of the view exceeds what a projector may hold, so the write may be refused.
        session.query("INSERT INTO documents VALUES (2, 18000000)");
        session.execute("INSERT INTO documents VALUES (3, 1)");
        runForSeconds(30);
        String result = session.query("SELECT count(*) FROM bodies WHERE id = 3");

        knownBug.expectFailure("ERROR 53200");
        assertThat(result).isEqualTo("1");
    }

    /** A text in a key follows the tag 0x35, whereas the row's own copy follows its length. */
    private static Frame corruptIndexKey(Frame frame) {
        byte[] payload = new String(frame.payload(), StandardCharsets.ISO_8859_1)
                .replace("5customer-2", "5customer-3")
                .getBytes(StandardCharsets.ISO_8859_1);
        return new Frame(frame.firstCut(), frame.cut(), frame.part(), frame.isLast(), payload);
    }
}
