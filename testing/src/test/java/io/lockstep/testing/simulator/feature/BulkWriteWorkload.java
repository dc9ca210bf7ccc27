package io.lockstep.testing.simulator.feature;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.base.Splitter;
import io.lockstep.testing.simulator.FrontendMessages;
import io.lockstep.testing.simulator.SqlClient.Response;
import io.lockstep.testing.simulator.SqlClient.Statement;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.LongStream;

/** Each session loads a new range of shard key values, atomically or under {@code per_key}, and then modifies parts of it. */
final class BulkWriteWorkload extends Workload {
    private static final Pattern COMMITTED_COUNT = Pattern.compile("already committed: \\D*(\\d+)");
    private static final String COPY_SQL = "COPY bulk_rows (id, value) FROM STDIN (FORMAT csv)";

    /** By the first id of a range. */
    private final Map<Long, Write> lastWrites = new TreeMap<>();

    private final int maxRowCount = simulation.drawElement(List.of(30, 400, 1500));
    private long nextId;

    /** A statement, the values by id before and after it, and the bounds on the number of rows that it changed. */
    private record Write(
            String description,
            long firstId,
            long lastId,
            Map<Long, Long> before,
            Map<Long, Long> after,
            long minCount,
            long maxCount,
            boolean isAtomic,
            boolean isSuccess) {}

    BulkWriteWorkload(WorkloadContext context) {
        super(context);
    }

    @Override
    List<String> listSchemaStatements() {
        return List.of(
                "CREATE TABLE bulk_rows (id bigint PRIMARY KEY, value bigint CHECK (value >= 0))",
                "CREATE MATERIALIZED VIEW bulk_counts AS SELECT value, count(*) AS row_count FROM bulk_rows GROUP BY value");
    }

    @Override
    void startClients() {
        if (simulation.drawBoolean(0.3)) {
            startColumnChanges("bulk_rows");
        }
        context.startClients(1, client -> new Range(client).runWrites());
    }

    @Override
    void checkFinalState() {
        NavigableMap<Long, Long> rows = parseRows(cluster.executeWithRetries("SELECT id, value FROM bulk_rows"));
        lastWrites.values().forEach(write -> checkRows(write, rows.subMap(write.firstId, write.lastId + 1)));
        Map<Long, Long> counts =
                rows.values().stream().collect(Collectors.groupingBy(value -> value, Collectors.counting()));
        checks.checkEqual(
                FeatureCheck.BULK_WRITE,
                "bulk_counts",
                parseRows(cluster.executeWithRetries("SELECT * FROM bulk_counts")),
                counts);
    }

    private void checkRows(Write write, Map<Long, Long> actual) {
        List<Long> changedIds = LongStream.rangeClosed(write.firstId, write.lastId)
                .boxed()
                .filter(id -> !Objects.equals(actual.get(id), write.before.get(id)))
                .toList();
        List<Long> wrongIds = changedIds.stream()
                .filter(id -> !Objects.equals(actual.get(id), write.after.get(id)))
                .toList();
        checks.checkCondition(
                write.isSuccess ? FeatureCheck.BULK_WRITE : FeatureCheck.FAILED_BULK_WRITE,
                wrongIds.isEmpty()
                        && changedIds.size() >= write.minCount
                        && changedIds.size() <= write.maxCount
                        && (!write.isAtomic || changedIds.isEmpty() || changedIds.size() == write.maxCount),
                "%s rows changed, expected %s to %s; ids with a wrong value: %s; %s",
                changedIds.size(),
                write.minCount,
                write.maxCount,
                wrongIds,
                write.description);
    }

    private static NavigableMap<Long, Long> parseRows(List<String> rows) {
        NavigableMap<Long, Long> values = new TreeMap<>();
        rows.forEach(row -> checkState(
                values.put(parseColumn(row, 0), parseColumn(row, 1)) == null, "duplicate key in row %s", row));
        return values;
    }

    private final class Range {
        private final BlockingClient client;
        private final boolean isAtomic = simulation.drawBoolean(0.5);
        private final long firstId = nextId;
        private final long lastId = firstId + random.nextInt(simulation.drawBoolean(0.3) ? maxRowCount : 30);
        private NavigableMap<Long, Long> values = new TreeMap<>();

        Range(BlockingClient client) {
            this.client = client;
            nextId = lastId + 1;
        }

        void runWrites() {
            client.executeSql("SET lockstep.atomicity = " + (isAtomic ? "transaction" : "per_key"));
            if (simulation.drawBoolean(0.15)) {
                client.scheduleCancel(Duration.ofMillis(60));
            }
            runWrite(this::loadRows);
            for (int remaining = random.nextInt(3); remaining > 0; remaining--) {
                runWrite(this::modifyRows);
            }
        }

        private void runWrite(Supplier<Response> statement) {
            Map<Long, Long> before = values;
            values = new TreeMap<>(values);
            context.faults.recordTargetRequest();
            Response response = statement.get();
            long rowCount = LongStream.rangeClosed(firstId, lastId)
                    .filter(id -> !Objects.equals(before.get(id), values.get(id)))
                    .count();
            long minCount = response.isSuccess() ? rowCount : isAtomic ? 0 : parseCommittedCount(response.message());
            Write write = new Write(
                    client + " returned " + response,
                    firstId,
                    lastId,
                    before,
                    values,
                    minCount,
                    response.isOutcomeUnknown() ? rowCount : minCount,
                    isAtomic,
                    response.isSuccess());
            lastWrites.put(firstId, write);
            String tag = BlockingClient.requireSuccess(response).tags().getLast();
            checks.checkCondition(
                    FeatureCheck.BULK_WRITE,
                    tag.endsWith(" " + rowCount),
                    "expected a count of %s: %s",
                    rowCount,
                    write.description);
            checkRows(
                    write,
                    parseRows(client.queryRows(
                            "SELECT id, value FROM bulk_rows WHERE id BETWEEN $1 AND $2", firstId, lastId)));
        }

        private Response loadRows() {
            LongStream.rangeClosed(firstId, lastId).forEach(id -> values.put(id, 0L));
            // The model keeps a valid value for the invalid row, which the statement's error excludes.
            long invalidId = simulation.drawBoolean(0.15) ? random.nextLong(firstId, lastId + 1) : -1;
            if (invalidId >= 0) {
                client.allowErrors("23514");
            }
            if (random.nextBoolean()) {
                return executeStatement(
                        "INSERT INTO bulk_rows SELECT id, CASE WHEN id = $3 THEN -1 ELSE 0 END FROM generate_series($1::bigint, $2::bigint) id",
                        firstId,
                        lastId,
                        invalidId);
            }
            String text = values.keySet().stream()
                    .map(id -> id + (id == invalidId ? ",-1\n" : ",0\n"))
                    .collect(Collectors.joining());
            FrontendMessages messages = new FrontendMessages().addQuery(COPY_SQL);
            Splitter.fixedLength(random.nextInt(20, 20_000)).split(text).forEach(messages::addCopyData);
            if (simulation.drawBoolean(0.1)) {
                client.allowErrors("57014");
                return client.trySend(COPY_SQL, messages.addCopyFail("the input ended early"));
            }
            return client.trySend(COPY_SQL, messages.addCopyDone());
        }

        private Response modifyRows() {
            long margin = (lastId - firstId) / 4 + 1;
            long lowId = firstId + random.nextLong(margin);
            long highId = lastId - random.nextLong(margin);
            Map<Long, Long> selected = values.subMap(lowId, highId + 1);
            String sql = switch (random.nextInt(4)) {
                case 0 -> {
                    selected.replaceAll((_, value) -> value + 1);
                    yield "UPDATE bulk_rows SET value = value + 1 WHERE id BETWEEN $1 AND $2";
                }
                case 1 -> {
                    selected.replaceAll((id, value) -> value + 1 + id % 3);
                    yield "UPDATE bulk_rows SET value = value + 1 + n % 3 FROM generate_series($1::bigint, $2::bigint) n WHERE id = n";
                }
                case 2 -> {
                    selected.keySet().removeIf(id -> id % 4 != 0);
                    yield "DELETE FROM bulk_rows WHERE id >= $1 AND id <= $2 AND id % 4 <> 0";
                }
                default -> {
                    LongStream.rangeClosed(lowId, highId).forEach(id -> values.merge(id, 5L, Long::sum));
                    yield "INSERT INTO bulk_rows SELECT id, 5 FROM generate_series($1::bigint, $2::bigint) id ON CONFLICT (id) DO UPDATE SET value = bulk_rows.value + excluded.value";
                }
            };
            return executeStatement(sql, lowId, highId);
        }

        private Response executeStatement(String sql, long... parameters) {
            return client.tryExecute(List.of(new Statement(sql, parameters)));
        }

        /** Each shard key value has one row, so it does not matter which of the two the message counts. */
        private static long parseCommittedCount(String message) {
            Matcher matcher = COMMITTED_COUNT.matcher(Objects.toString(message, ""));
            return matcher.find() ? Long.parseLong(matcher.group(1)) : 0;
        }
    }
}
