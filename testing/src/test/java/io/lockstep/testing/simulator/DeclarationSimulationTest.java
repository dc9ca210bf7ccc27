package io.lockstep.testing.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Comparators;
import com.google.common.collect.ImmutableMap;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Enums, schemas and sequences, as the sessions of different nodes see them. */
final class DeclarationSimulationTest extends ScriptedSimulationBase {
    private ScriptedSession first;
    private ScriptedSession second;

    @BeforeEach
    void openSessions() {
        first = startCluster();
        second = openSession(1);
    }

    @Test
    void identityValuesRiseInTheOrderOfTheirInserts() {
        first.execute("CREATE TABLE events (id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY)");
        assertThat(insertAlternately()).isSorted().doesNotHaveDuplicates();

        first.execute("ALTER SEQUENCE events_id_seq CACHE 100");
        assertThat(Comparators.isInOrder(insertAlternately(), Comparator.naturalOrder()))
                .as("ordered with CACHE")
                .isFalse();
    }

    @Test
    void bulkRequestLeavesNoValuesForALaterOne() {
        first.execute("CREATE SEQUENCE ids");
        int bulkValue = first.queryInt("SELECT max(nextval('ids')) FROM generate_series(1, 1000)");
        int otherValue = second.queryInt("SELECT nextval('ids')");

        assertThat(List.of(bulkValue, otherValue, first.queryInt("SELECT nextval('ids')")))
                .isSorted();
    }

    @Test
    void rowDoesNotGetALabelThatIsRolledBack() {
        first.execute("CREATE TYPE mood AS ENUM ('ok')", "CREATE TABLE diary (id int PRIMARY KEY, feeling mood)");
        first.execute(
                "BEGIN", "ALTER TYPE mood ADD VALUE 'happy'", "CREATE TABLE notes (id int PRIMARY KEY)", "TABLE notes");

        second.sendQuery("INSERT INTO diary VALUES (1, 'happy')");
        runForSeconds(1);
        first.execute("ROLLBACK");

        assertThat(second.awaitResult()).isEqualTo("ERROR 22P02");
    }

    @Test
    void concurrentLabelsBothLast() {
        first.execute("CREATE TYPE mood AS ENUM ('ok')");
        first.sendQuery("ALTER TYPE mood ADD VALUE 'happy'");
        second.execute("ALTER TYPE mood ADD VALUE 'sad' BEFORE 'ok'");

        assertThat(first.awaitResult()).isEmpty();
        assertThat(second.execute("SELECT enumlabel FROM pg_enum ORDER BY enumsortorder"))
                .isEqualTo("sad;ok;happy");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            CREATE TABLE sales.orders (id int PRIMARY KEY)       | DROP SCHEMA sales
            CREATE TABLE orders (id int PRIMARY KEY, size size)  | DROP TYPE size
            """)
    void objectIsNotCreatedOnAConcurrentlyDroppedOne(String createSql, String dropSql) {
        first.execute("CREATE SCHEMA sales", "CREATE TYPE size AS ENUM ('small')", "BEGIN", createSql);
        second.execute(dropSql);

        assertThat(first.query("COMMIT")).startsWith("ERROR");
        assertThat(second.execute("SELECT count(*) FROM pg_tables")).isEqualTo("0");
    }

    @Test
    void sessionsWithDifferentSearchPathsShareNoPlan() {
        first.execute("CREATE SCHEMA north", "CREATE SCHEMA south");
        ScriptedSession other = openSession(0);
        Map<String, ScriptedSession> sessionsBySchema = ImmutableMap.of("north", first, "south", other);
        sessionsBySchema.forEach((schema, session) -> session.execute(
                "SET search_path = " + schema,
                "CREATE TABLE shops (id int PRIMARY KEY, name text)",
                "INSERT INTO shops VALUES (1, '" + schema + "')",
                "CREATE MATERIALIZED VIEW names AS SELECT id, name FROM shops"));

        for (int round = 0; round < 3; round++) {
            sessionsBySchema.forEach(
                    (schema, session) -> assertThat(session.execute("SELECT name FROM names WHERE id = 1"))
                            .isEqualTo(schema));
            first.execute("SET search_path = south");
            assertThat(first.execute("SELECT name FROM names WHERE id = 1")).isEqualTo("south");
            first.execute("SET search_path = north");
        }
    }

    @Test
    void newSessionsGetTheDefaultsOfTheDatabase() {
        first.execute("ALTER SYSTEM SET statement_timeout = 1000");
        assertThat(first.query("ALTER DATABASE lockstep SET statement_timeout = 'soon'"))
                .isEqualTo("ERROR 22023");
        assertThat(openSession(2).query("SELECT pg_sleep(2)")).isEqualTo("ERROR 57014");

        first.execute("ALTER DATABASE lockstep RESET statement_timeout");
        openSession(2).execute("SELECT pg_sleep(2)");
    }

    @Test
    void queriesReadOnlyTheirRowsThroughAnExpressionOrPartialIndex() {
        first.execute(
                "SET lockstep.atomicity = 'per_key'",
                "CREATE TABLE people (id int PRIMARY KEY, old int, email varchar(50), data jsonb, state text)",
                "ALTER TABLE people DROP old",
                "INSERT INTO people SELECT n, 'User' || n, jsonb_build_object('city', 'c' || n % 10), CASE WHEN n % 2 = 0 THEN 'open' END FROM generate_series(1, 100) n",
                "CREATE INDEX ON people (lower(email))",
                "CREATE INDEX open_by_city ON people ((data ->> 'city'), id DESC) WHERE state = 'open'");
        String byEmail = "SELECT id FROM people WHERE lower(email) = 'user7'";
        String byCity =
                "SELECT id FROM people WHERE data ->> 'city' = 'c7' AND state = 'open' ORDER BY id DESC LIMIT 2";
        first.execute(
                "UPDATE people SET state = 'open' WHERE id IN (7, 17, 27)",
                "UPDATE people SET email = 'USER7' WHERE id = 8",
                "DELETE FROM people WHERE id = 7");

        for (String change : List.of(
                "SELECT",
                "ALTER TABLE people ADD age int DEFAULT 30",
                "ALTER TABLE people RENAME TO persons; ALTER TABLE persons RENAME TO people")) {
            first.execute(change);
            assertThat(second.execute(byEmail)).isEqualTo("8");
            assertThat(second.execute(byCity)).isEqualTo("27;17");
            assertThat(second.execute("EXPLAIN ANALYZE " + byEmail))
                    .contains("Index: people_lower_idx", "Received from people: 1;");
            assertThat(second.execute("EXPLAIN " + byCity))
                    .contains("Index: open_by_city")
                    .doesNotContain("followed by a sort");
        }
        assertThat(second.execute("SELECT count(*), min(age) FROM people WHERE data ->> 'city' = 'c7'"))
                .isEqualTo("9,30");
        assertThat(second.execute("SELECT email, age FROM people WHERE lower(email) = 'user9'"))
                .isEqualTo("User9,30");
        assertThat(second.execute("SELECT query FROM pg_stat_statements WHERE query LIKE 'SELECT id%c7%'"))
                .as("compiled with its literals")
                .isEqualTo(byCity);
        assertThat(first.execute("SELECT lockstep.verify('people') ->> 'mismatch_count'"))
                .isEqualTo("0");
        assertThat(first.query("ALTER TABLE people ALTER email TYPE text")).isEqualTo("ERROR 0A000");
        first.execute("ALTER TABLE people DROP state");
        assertThat(first.execute("SELECT indexname FROM pg_indexes ORDER BY 1"))
                .isEqualTo("people_lower_idx;people_pkey");
    }

    private List<Integer> insertAlternately() {
        return IntStream.range(0, 200)
                .mapToObj(count ->
                        (count % 2 == 0 ? first : second).queryInt("INSERT INTO events DEFAULT VALUES RETURNING id"))
                .toList();
    }
}
