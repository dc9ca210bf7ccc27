package io.lockstep.testing.simulator.feature;

import com.google.common.base.Splitter;
import com.google.common.collect.Ordering;
import io.lockstep.testing.simulator.SqlClient.Response;
import io.lockstep.testing.simulator.SqlClient.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Transactions append unique items to a few shared lists, with savepoints, several shard key values, pipelines, timeouts and
 * cancellation. The final lists show which appends committed, and in which order.
 */
final class TransactionWorkload extends Workload {
    private static final int KEY_COUNT = 6;

    private final List<Transaction> transactions = new ArrayList<>();
    private final List<Append> undoneAppends = new ArrayList<>();
    private final List<LockedRead> reads = new ArrayList<>();
    private long nextItem;

    private record Append(long key, long item) {}

    private record LockedRead(long key, List<Long> items, List<Long> acknowledgedItems, List<Long> ownItems) {}

    TransactionWorkload(WorkloadContext context) {
        super(context);
    }

    @Override
    List<String> listSchemaStatements() {
        return Stream.concat(
                        Stream.of(
                                "CREATE TABLE lists (key bigint PRIMARY KEY, items text)",
                                "CREATE TABLE list_items (key bigint REFERENCES lists, item bigint, PRIMARY KEY (key, item))"),
                        IntStream.range(0, KEY_COUNT).mapToObj(key -> "INSERT INTO lists VALUES (" + key + ", '')"))
                .toList();
    }

    @Override
    void startClients() {
        if (simulation.drawBoolean(0.3)) {
            startColumnChanges("lists");
        }
        context.startClients(4, client -> {
            for (int i = 0; i < 3; i++) {
                Transaction transaction = new Transaction(client);
                transactions.add(transaction);
                transaction.run();
            }
        });
    }

    @Override
    void checkFinalState() {
        // One statement, because a transaction whose client has disconnected can still commit.
        List<List<Long>> lists = new ArrayList<>();
        for (String row : cluster.executeWithRetries("""
                SELECT items, coalesce((SELECT string_agg(item::text, ' ' ORDER BY item) FROM list_items i WHERE i.key = l.key), '')
                FROM lists l ORDER BY key
                """)) {
            List<Long> items = parseItems(splitRow(row).getFirst());
            checks.checkEqual(
                    FeatureCheck.TRANSACTION_OUTCOME,
                    "list_items",
                    parseItems(splitRow(row).getLast()),
                    Ordering.natural().sortedCopy(items));
            lists.add(items);
        }
        Predicate<Append> isCommitted = append -> lists.get((int) append.key).contains(append.item);
        undoneAppends.forEach(append -> checks.checkCondition(
                FeatureCheck.SAVEPOINT, !isCommitted.test(append), "%s committed despite ROLLBACK TO", append));
        transactions.forEach(transaction -> transaction.checkOutcome(isCommitted));
        reads.forEach(read -> checkRead(read, lists.get((int) read.key)));
    }

    /** A read under the lock shows a committed prefix with all acknowledged items, followed by its transaction's items. */
    private void checkRead(LockedRead read, List<Long> finalItems) {
        int prefixLength = Math.clamp(read.items.size() - read.ownItems.size(), 0, finalItems.size());
        List<Long> expected = new ArrayList<>(finalItems.subList(0, prefixLength));
        expected.addAll(read.ownItems);
        checks.checkCondition(
                FeatureCheck.LOCKED_READ,
                read.items.equals(expected) && read.items.containsAll(read.acknowledgedItems),
                "%s contradicts the final list %s",
                read,
                finalItems);
    }

    private static List<Long> parseItems(String text) {
        return Splitter.on(' ')
                .omitEmptyStrings()
                .splitToStream(text)
                .map(Long::valueOf)
                .toList();
    }

    private final class Transaction {
        private final BlockingClient client;
        private final boolean hasSeveralKeys = simulation.drawBoolean(0.5);
        private final boolean isSerializable = !hasSeveralKeys && simulation.drawBoolean(0.3);
        private final double flushProbability = simulation.drawElement(List.of(0.0, 0.3, 1.0));
        private final long firstKey = random.nextInt(KEY_COUNT);
        private final List<Append> appends = new ArrayList<>();
        /** The length of {@link #appends} at each savepoint. All have one name, so statements refer to the last. */
        private final List<Integer> savepoints = new ArrayList<>();

        private final List<Statement> pipeline = new ArrayList<>();
        private Outcome outcome = Outcome.NOT_COMMITTED;
        private boolean isInterrupted;

        Transaction(BlockingClient client) {
            this.client = client;
        }

        void run() {
            client.allowErrors("40P01", "55P03", "57014");
            client.executeSql(
                    "SET lockstep.atomicity = "
                            + simulation.drawElement(List.of("transaction", hasSeveralKeys ? "per_key" : "single_key")),
                    "SET lock_timeout = " + simulation.drawElement(List.of(0, 20, 500, 2000)),
                    "SET statement_timeout = " + simulation.drawElement(List.of(0, 0, 0, 3, 100)));
            if (simulation.drawBoolean(0.2)) {
                client.scheduleCancel(Duration.ofMillis(15));
            }
            addStatement(isSerializable ? "BEGIN ISOLATION LEVEL SERIALIZABLE" : "BEGIN");
            for (int remaining = random.nextInt(1, 8); remaining > 0; remaining--) {
                runRandomStep();
            }
            if (simulation.drawBoolean(0.1)) {
                pipeline.add(new Statement("ROLLBACK"));
                BlockingClient.requireSuccess(sendPipeline());
                return;
            }
            client.pauseWithProbability(0.15);
            context.faults.recordTargetRequest();
            pipeline.add(new Statement("COMMIT"));
            Response response = sendPipeline();
            outcome = Outcome.fromResponse(response);
            isInterrupted = response.isTransientError();
            BlockingClient.requireSuccess(response);
        }

        void checkOutcome(Predicate<Append> isCommitted) {
            FeatureCheck check = appends.stream().map(Append::key).distinct().count() > 1
                    ? FeatureCheck.MULTI_KEY_OUTCOME
                    : FeatureCheck.TRANSACTION_OUTCOME;
            List<Append> committed = appends.stream().filter(isCommitted).toList();
            checks.checkCondition(
                    isInterrupted ? FeatureCheck.INTERRUPTED_COMMIT : check,
                    outcome.listPossibleStates(List.of(), List.of(), appends).contains(committed),
                    "the outcome of %s is %s, but the final lists have %s",
                    appends,
                    outcome,
                    committed);
        }

        private void runRandomStep() {
            long key = hasSeveralKeys ? random.nextInt(KEY_COUNT) : firstKey;
            switch (random.nextInt(savepoints.isEmpty() ? 5 : 8)) {
                case 0, 1 -> appendItem(key, "items");
                // Writes back what it has read, so a lost lock loses another transaction's item.
                case 2 -> appendItem(key, "'" + readLockedList(key) + "'");
                case 3, 4 -> {
                    savepoints.add(appends.size());
                    addStatement("SAVEPOINT s");
                    appendItem(key, "items");
                }
                case 5 -> {
                    savepoints.removeLast();
                    addStatement("RELEASE s");
                }
                case 6 -> rollBackToSavepoint();
                default -> {
                    insertDuplicateKey(key);
                    rollBackToSavepoint();
                }
            }
        }

        private void appendItem(long key, String oldItemsSql) {
            long item = nextItem++;
            appends.add(new Append(key, item));
            addStatement(
                    "UPDATE lists SET items = " + oldItemsSql + " || ' ' || $2::bigint::text WHERE key = $1",
                    key,
                    item);
            addStatement("INSERT INTO list_items VALUES ($1, $2)", key, item);
        }

        private String readLockedList(long key) {
            List<Long> acknowledgedItems = transactions.stream()
                    .filter(transaction -> transaction.outcome == Outcome.COMMITTED)
                    .flatMap(transaction -> transaction.listItems(key).stream())
                    .toList();
            pipeline.add(new Statement(
                    "SELECT items FROM lists WHERE key = $1" + (isSerializable ? "" : " FOR UPDATE"), key));
            String items = BlockingClient.requireSuccess(sendPipeline())
                    .results()
                    .getLast()
                    .getFirst();
            reads.add(new LockedRead(key, parseItems(items), acknowledgedItems, listItems(key)));
            client.sleepUpTo(Duration.ofMillis(simulation.drawBoolean(0.02) ? 10_000 : 5));
            return items;
        }

        private List<Long> listItems(long key) {
            return appends.stream()
                    .filter(append -> append.key == key)
                    .map(Append::item)
                    .toList();
        }

        private void insertDuplicateKey(long key) {
            client.allowErrors("23505");
            pipeline.add(new Statement("INSERT INTO lists VALUES ($1, '')", key));
            int failingIndex = pipeline.size() - 1;
            Response response = sendPipeline();
            if (!"23505".equals(response.sqlState())) {
                BlockingClient.requireSuccess(response);
            }
            checks.checkEqual(
                    FeatureCheck.SAVEPOINT,
                    "statements completed before the duplicate key in " + client,
                    response.tags().size(),
                    failingIndex);
        }

        private void rollBackToSavepoint() {
            List<Append> undone = appends.subList(savepoints.getLast(), appends.size());
            undoneAppends.addAll(undone);
            undone.clear();
            addStatement("ROLLBACK TO s");
        }

        private void addStatement(String sql, long... parameters) {
            pipeline.add(new Statement(sql, parameters));
            if (simulation.drawBoolean(flushProbability)) {
                BlockingClient.requireSuccess(sendPipeline());
            }
        }

        private Response sendPipeline() {
            List<Statement> statements = List.copyOf(pipeline);
            pipeline.clear();
            return client.tryExecute(statements);
        }
    }
}
