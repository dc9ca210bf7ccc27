package io.lockstep.jdbc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.postgresql.PGConnection;
import org.postgresql.jdbc.PreferQueryMode;

/** Which failures make the driver send a batch again, on a connection whose first attempts fail. */
class PerKeyBatchTest {
    private final List<Integer> lockTimeoutSeconds = new ArrayList<>();
    private int attemptCount;

    @Test
    void deadlockedBatchWaitsEverLongerUntilItCommits() throws Exception {
        assertThat(executeBatch("40P01", 13)).isEqualTo(new int[] {1});

        assertThat(lockTimeoutSeconds).containsExactly(5, 10, 20, 40, 80, 160, 320, 640, 1280, 2560, 5120, 5120, 5120);
    }

    @Test
    void tenthSerializationFailureReachesTheApplication() {
        assertThatThrownBy(() -> executeBatch("40001", 10)).hasFieldOrPropertyWithValue("SQLState", "40001");

        assertThat(attemptCount).isEqualTo(10);
        assertThat(lockTimeoutSeconds).isEmpty();
    }

    @Test
    void otherErrorIsNotRepeated() {
        assertThatThrownBy(() -> executeBatch("23505", 1)).hasFieldOrPropertyWithValue("SQLState", "23505");

        assertThat(attemptCount).isOne();
    }

    private Object executeBatch(String sqlState, int failureCount) throws Exception {
        Statement statement = Reflection.newProxy(Statement.class, (proxy, method, arguments) -> {
            if (++attemptCount <= failureCount) {
                throw new SQLException("attempt " + attemptCount, sqlState);
            }
            return new int[] {1};
        });
        StatementRecording recording =
                new StatementRecording(new Invocation(Connection.class.getMethod("createStatement"), new Object[0]));
        return new PerKeyBatch(createMock(Connection.class), new Topology(List.of()), recording)
                .execute(
                        statement,
                        new Invocation(Statement.class.getMethod("executeBatch"), new Object[0]),
                        () -> statement);
    }

    private <T> T createMock(Class<T> type) {
        return Reflection.newProxy(type, (proxy, method, arguments) -> switch (method.getName()) {
            case "unwrap" -> createMock(PGConnection.class);
            case "getPreferQueryMode" -> PreferQueryMode.SIMPLE;
            case "createStatement" -> createMock(Statement.class);
            case "executeQuery" -> createMock(ResultSet.class);
            case "prepareStatement" -> {
                String timeoutMillis = arguments[0].toString().replaceAll("SET LOCAL lock_timeout = (\\d+);.*", "$1");
                lockTimeoutSeconds.add(Integer.parseInt(timeoutMillis) / 1000);
                yield createMock(PreparedStatement.class);
            }
            default -> method.getReturnType() == boolean.class ? false : null;
        });
    }
}
