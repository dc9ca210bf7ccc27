package io.lockstep.testing.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.lockstep.protocol.shard.ShardMessage;
import io.lockstep.runtime.Message;
import io.lockstep.runtime.codec.Codec;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Writes that scan for the rows whose column is in a large array or subquery. The results are PostgreSQL's. */
class LargeArrayWriteSimulationTest extends ScriptedSimulationBase {
    private static final int MATCH_COUNT = 2000;
    private static final int MAX_REQUEST_BYTES_PER_MATCH = 100;

    private ScriptedSession session;

    @BeforeEach
    void createTables() {
        session = startClusterWithGateway();
        session.execute(
                "CREATE TABLE items (id int PRIMARY KEY, code int, mark int DEFAULT 0)",
                "CREATE TABLE codes (code int PRIMARY KEY)",
                "INSERT INTO items SELECT g, g FROM generate_series(1, %d) g".formatted(2 * MATCH_COUNT),
                "INSERT INTO codes SELECT 2 * g FROM generate_series(1, %d) g".formatted(MATCH_COUNT));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            code = ANY($1)                              | 0
            code = ANY($1) RETURNING id                 | 0
            code <> ALL($1)                             | 1
            code IN (SELECT code FROM codes)            | 0
            code NOT IN (SELECT code FROM codes)        | 1
            id < 0 OR code IN (SELECT code FROM codes)  | 0
            """)
    void requestsGrowWithTheRowsAndNotWithRowsTimesElements(String condition, int remainder) {
        String array = IntStream.rangeClosed(1, MATCH_COUNT)
                .mapToObj(index -> Integer.toString(2 * index))
                .collect(Collectors.joining(",", "'{", "}'"));
        session.execute("PREPARE mark (int[]) AS UPDATE items SET mark = mark + 1 WHERE " + condition);
        AtomicLong requestBytes = new AtomicLong();
        simulation.network().setInterceptor((_, _, message) -> {
            if (message instanceof ShardMessage.RequestBatch) {
                requestBytes.addAndGet(Codec.of(Message.class).encode(message).length);
            }
            return message;
        });

        session.execute("EXECUTE mark (" + array + ")");

        assertThat(requestBytes.get()).isBetween((long) MATCH_COUNT, (long) MAX_REQUEST_BYTES_PER_MATCH * MATCH_COUNT);
        assertThat(session.execute("SELECT code % 2, mark, count(*) FROM items WHERE mark > 0 GROUP BY 1, 2"))
                .isEqualTo(remainder + ",1," + MATCH_COUNT);
    }

    @Test
    void rowThatLeavesTheSubqueryDuringTheWaitIsSkipped() {
        ScriptedSession other = openSession(0);
        other.execute("BEGIN", "UPDATE items SET code = 1 WHERE id = 2", "UPDATE items SET mark = 10 WHERE id = 4");
        session.execute("BEGIN");
        session.sendQuery("UPDATE items SET mark = mark + 1 WHERE code IN (SELECT code FROM codes)");
        runForSeconds(1);

        other.execute("COMMIT");

        assertThat(session.awaitResult()).isEmpty();
        assertThat(session.execute("SELECT mark FROM items WHERE id IN (2, 4, 6) ORDER BY id"))
                .isEqualTo("0;11;1");
    }

    @Test
    void rowThatMovesToAnotherListedValueIsChangedOnce() {
        session.execute(
                "CREATE TABLE lines (id int, number int, code int, PRIMARY KEY (id, number))",
                "INSERT INTO lines VALUES (1, 1, 2), (1, 2, 4), (1, 3, 5)",
                "UPDATE lines SET code = code + 2 WHERE code IN (SELECT code FROM codes)");

        assertThat(session.execute("SELECT code FROM lines ORDER BY number")).isEqualTo("4;6;5");
    }
}
