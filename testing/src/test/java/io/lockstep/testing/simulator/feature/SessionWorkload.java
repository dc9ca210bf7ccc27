package io.lockstep.testing.simulator.feature;

import com.google.common.collect.ImmutableMap;
import io.lockstep.testing.simulator.SqlClient;
import io.lockstep.testing.simulator.SqlClient.Response;
import java.time.Duration;
import java.util.List;

/** Checks the state that belongs to a session: settings across transactions, prepared statements, and cancellation. */
final class SessionWorkload extends Workload {
    /** The first value is the default. Each is written as {@code SHOW} returns it. */
    private static final ImmutableMap<String, List<String>> VALUES_BY_SETTING = ImmutableMap.of(
            "application_name", List.of(BlockingClient.APPLICATION_NAME, "other"),
            "TimeZone", List.of("UTC", "Europe/Paris"),
            "client_encoding", List.of("UTF8"),
            "search_path", List.of("\"$user\", public", "public"),
            "lock_timeout", List.of("0", "2s"),
            "idle_in_transaction_session_timeout", List.of("0", "1h"),
            "default_transaction_read_only", List.of("off", "on"),
            "default_transaction_isolation", List.of("read committed", "serializable"),
            "lockstep.atomicity", List.of("transaction", "single_key", "per_key"));

    SessionWorkload(WorkloadContext context) {
        super(context);
    }

    @Override
    void startClients() {
        context.startClients(1, client -> {
            switch (random.nextInt(3)) {
                case 0 -> changeSetting(client);
                case 1 -> prepareStatement(client);
                default -> cancelSleep(client);
            }
        });
    }

    private void changeSetting(BlockingClient client) {
        String name = simulation.drawElement(VALUES_BY_SETTING.keySet().asList());
        List<String> values = VALUES_BY_SETTING.get(name);
        String expected = values.getFirst();
        for (int i = 0; i < 4; i++) {
            String value = simulation.drawElement(values);
            boolean isLocal = simulation.drawBoolean(0.2);
            String setSql = "SELECT set_config('%s', '%s', %s)".formatted(name, value, isLocal);
            switch (random.nextInt(5)) {
                case 0 -> client.executeSql("BEGIN", setSql, "ROLLBACK");
                case 1 -> client.executeSql("BEGIN", "SAVEPOINT s", setSql, "ROLLBACK TO s", "COMMIT");
                case 2 -> {
                    client.executeSql(simulation.drawElement(List.of("RESET " + name, "RESET ALL")));
                    expected = values.getFirst();
                }
                default -> {
                    client.executeSql("BEGIN", setSql, "COMMIT");
                    expected = isLocal ? expected : value;
                }
            }
            String showSql = simulation
                    .drawElement(List.of(
                            "SHOW %s",
                            "SELECT current_setting('%s', true)", "SELECT setting FROM pg_settings WHERE name = '%s'"))
                    .formatted(name);
            checks.checkEqual(FeatureCheck.SESSION_STATE, showSql, client.queryValue(showSql), expected);
        }
    }

    private void prepareStatement(BlockingClient client) {
        long value = random.nextInt(100);
        client.executeSql("PREPARE doubled (bigint) AS SELECT 2 * $1");
        checks.checkEqual(
                FeatureCheck.SESSION_STATE,
                client,
                Long.parseLong(client.queryValue("EXECUTE doubled (" + value + ")")),
                2 * value);
        client.executeSql(simulation.drawElement(List.of("DEALLOCATE doubled", "DEALLOCATE ALL", "DISCARD ALL")));
        checkError(FeatureCheck.SESSION_STATE, client, "EXECUTE doubled (-1)", "26000");
    }

    private void cancelSleep(BlockingClient client) {
        boolean usesTimeout = random.nextBoolean();
        client.executeSql("SET statement_timeout = " + (usesTimeout ? 30 : 0));
        if (!usesTimeout) {
            repeatCancelRequest(client.connection());
        }
        checkError(FeatureCheck.CANCEL, client, "SELECT pg_sleep(60)", "57014");
    }

    /** A request that overtakes its statement has no effect. */
    private void repeatCancelRequest(SqlClient connection) {
        if (!connection.isClosed()) {
            connection.sendCancelRequest();
            simulation.schedule(Duration.ofMillis(100).toNanos(), () -> repeatCancelRequest(connection));
        }
    }

    private void checkError(FeatureCheck check, BlockingClient client, String sql, String sqlState) {
        client.allowErrors(sqlState);
        Response response = client.tryExecuteSql(sql);
        if (!response.isTransientError()) {
            checks.checkCondition(
                    check,
                    sqlState.equals(response.sqlState()),
                    "%s returned %s, expected %s",
                    sql,
                    response,
                    sqlState);
        }
    }
}
