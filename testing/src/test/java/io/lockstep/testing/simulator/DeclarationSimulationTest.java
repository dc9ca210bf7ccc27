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
        first.execute("ALTER DATABASE lockstep SET statement_timeout = 1000");
        assertThat(first.query("ALTER DATABASE lockstep SET statement_timeout = 'soon'"))
                .isEqualTo("ERROR 22023");
        assertThat(openSession(2).query("SELECT pg_sleep(2)")).isEqualTo("ERROR 57014");

        first.execute("ALTER DATABASE lockstep RESET statement_timeout");
        openSession(2).execute("SELECT pg_sleep(2)");
    }

    private List<Integer> insertAlternately() {
        return IntStream.range(0, 200)
                .mapToObj(count ->
                        (count % 2 == 0 ? first : second).queryInt("INSERT INTO events DEFAULT VALUES RETURNING id"))
                .toList();
    }
}
