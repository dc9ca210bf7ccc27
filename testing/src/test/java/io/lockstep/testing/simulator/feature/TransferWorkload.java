package io.lockstep.testing.simulator.feature;

import com.google.common.base.Joiner;
import com.google.common.base.Splitter;
import com.google.common.collect.Multiset;
import com.google.common.collect.TreeMultiset;
import io.lockstep.testing.simulator.SimulatedCluster;
import io.lockstep.testing.simulator.SqlClient.Response;
import io.lockstep.testing.simulator.SqlClient.Statement;
import io.lockstep.testing.simulator.feature.TransferModel.Transfer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;

/** Transfers between accounts on several shards, which every kind of read must show whole or not at all. */
final class TransferWorkload extends Workload {
    private static final List<Long> ACCOUNT_IDS =
            LongStream.range(0, TransferModel.ACCOUNT_COUNT).boxed().toList();
    private static final String ROWS_SQL = """
            SELECT account, -1::bigint AS transfer, balance AS amount FROM accounts %1$s
            UNION ALL SELECT account, transfer, amount FROM postings %1$s
            """;
    private static final String ALL_ROWS_SQL = ROWS_SQL.formatted("");
    private static final long FIRST_RECEIPT_ID = 1000;

    private final TransferModel model = new TransferModel(checks);
    private final boolean changesColumns = simulation.drawBoolean(0.3);

    TransferWorkload(WorkloadContext context) {
        super(context);
    }

    @Override
    List<String> listSchemaStatements() {
        return List.of(
                "CREATE TABLE accounts (account bigint PRIMARY KEY, balance bigint CHECK (balance >= 0))",
                "CREATE TABLE postings (account bigint REFERENCES accounts, transfer bigint, amount bigint, padding text, PRIMARY KEY (account, transfer))",
                "CREATE INDEX ON postings (account, amount)",
                "CREATE TABLE receipts (receipt bigint PRIMARY KEY)",
                "CREATE TABLE receipt_copies (copy bigint PRIMARY KEY, receipt bigint REFERENCES receipts)",
                "CREATE MATERIALIZED VIEW ledger AS " + ALL_ROWS_SQL,
                "CREATE MATERIALIZED VIEW ledger_total AS SELECT sum(balance) AS total FROM accounts");
    }

    @Override
    void startClients() {
        ACCOUNT_IDS.forEach(
                id -> cluster.executeWithRetries("INSERT INTO accounts VALUES (%d, %d) ON CONFLICT DO NOTHING"
                        .formatted(id, TransferModel.INITIAL_BALANCE)));
        // Every view replica gets the accounts before the first read.
        simulation.runFor(Duration.ofSeconds(2));
        if (changesColumns) {
            startColumnChanges("accounts");
        }
        context.startClients(3, this::runTransfers);
        context.startClients(1, this::runRandomRead);
        context.startClients(1, this::subscribe);
        if (simulation.drawBoolean(0.5)) {
            context.allowTransientErrors();
            context.startClients(1, client -> {
                client.executeSql("REFRESH MATERIALIZED VIEW ledger");
                client.pauseWithProbability(1);
            });
        }
    }

    @Override
    void checkFinalState() {
        // This needs every lock, so no transaction can commit after it.
        cluster.waitUntil(SimulatedCluster.RECOVERY_TIMEOUT, () -> {
            Response response = cluster.executeAndWait(
                    simulation.drawElement(cluster.nodeIds()),
                    "SET lockstep.atomicity = 'transaction'",
                    "SET lock_timeout = '5s'",
                    "UPDATE accounts SET balance = balance");
            return response.isSuccess() ? "" : TransferCheck.TRANSFER_LOCKS + ": " + response;
        });
        checks.counts().add(TransferCheck.TRANSFER_LOCKS);
        Set<Long> committedIds = model.checkRows(
                TransferCheck.TRANSFER_SCAN,
                ACCOUNT_IDS,
                cluster.executeWithRetries(ALL_ROWS_SQL),
                model.copyKnownIds());
        model.checkRows(
                TransferCheck.TRANSFER_VIEW,
                ACCOUNT_IDS,
                cluster.executeWithRetries("SELECT * FROM ledger"),
                committedIds);
        model.checkFinalState(committedIds);
    }

    private void runTransfers(BlockingClient client) {
        client.allowErrors("23514", "40P01", "55P03", "57014");
        client.executeSql(
                "SET lockstep.atomicity = 'transaction'",
                "SET lock_timeout = " + simulation.drawElement(List.of(0, 20, 500, 2000)),
                "SET statement_timeout = " + simulation.drawElement(List.of(0, 0, 0, 0, 5, 100)));
        for (int i = 0; i < 3; i++) {
            Transfer transfer = drawTransfer();
            boolean hasReceipt = simulation.drawBoolean(0.3);
            runTransfer(client, transfer, hasReceipt);
            transfer.commitPosition = client.queryValue("SHOW lockstep.commit_position");
            if (hasReceipt) {
                context.startSession(other -> copyReceipt(other, transfer));
            }
            switch (random.nextInt(4)) {
                case 0 -> readView(client, Set.of(transfer.id));
                case 1 ->
                    readAccounts(
                            client, List.of(simulation.drawElement(List.copyOf(transfer.amountsByAccount.keySet()))));
                case 2 -> context.startSession(this::runRandomRead);
                default -> {}
            }
        }
    }

    private Transfer drawTransfer() {
        Transfer transfer = model.addTransfer();
        List<Long> accountIds = drawAccountIds(simulation.drawElement(List.of(2, 2, 2, 3, 5)));
        long sum = 0;
        for (long accountId : accountIds) {
            long amount = accountId == accountIds.getLast() ? -sum : random.nextLong(-9, 10);
            transfer.amountsByAccount.put(accountId, amount);
            sum += amount;
        }
        return transfer;
    }

    private List<Long> drawAccountIds(int count) {
        List<Long> accountIds = new ArrayList<>(ACCOUNT_IDS);
        Collections.shuffle(accountIds, random);
        return accountIds.subList(0, count);
    }

    /** Throws unless the transfer has committed. */
    private void runTransfer(BlockingClient client, Transfer transfer, boolean hasReceipt) {
        model.recordOutcome(transfer, Outcome.NOT_COMMITTED);
        double flushProbability = simulation.drawElement(List.of(0.0, 0.0, 0.3, 1.0));
        boolean hasBlock = flushProbability > 0 || random.nextBoolean();
        List<Statement> pipeline = new ArrayList<>(hasBlock ? List.of(new Statement("BEGIN")) : List.of());
        if (hasReceipt) {
            pipeline.add(new Statement("INSERT INTO receipts VALUES ($1)", FIRST_RECEIPT_ID + transfer.id));
        }
        if (hasBlock && simulation.drawBoolean(0.2)) {
            pipeline.add(new Statement("SAVEPOINT s"));
            pipeline.add(new Statement(
                    "UPDATE accounts SET balance = balance + 1 WHERE account = $1",
                    drawAccountIds(1).getFirst()));
            pipeline.add(new Statement("ROLLBACK TO s"));
        }
        transfer.amountsByAccount.forEach((accountId, amount) -> {
            long paddingLength = simulation.drawBoolean(0.02) && context.tryReserveWrite(1 << 20) ? 300_000 : 0;
            pipeline.add(new Statement(
                    "INSERT INTO postings VALUES ($1, $2, $3, repeat('x', $4::bigint::int))",
                    accountId,
                    transfer.id,
                    amount,
                    paddingLength));
            if (simulation.drawBoolean(flushProbability)) {
                // Writes back what it has read, so a lost lock loses another transfer.
                pipeline.add(new Statement("SELECT balance FROM accounts WHERE account = $1 FOR UPDATE", accountId));
                long balance = Long.parseLong(
                        sendPipeline(client, pipeline).results().getLast().getFirst());
                pipeline.add(new Statement(
                        "UPDATE accounts SET balance = $2 WHERE account = $1", accountId, balance + amount));
            } else {
                pipeline.add(new Statement(
                        "UPDATE accounts SET balance = balance + $2 WHERE account = $1", accountId, amount));
            }
        });
        if (simulation.drawBoolean(0.1)) {
            client.scheduleCancel(Duration.ofMillis(15));
        }
        if (hasBlock) {
            pipeline.add(new Statement("COMMIT"));
        }
        if (simulation.drawBoolean(0.5)) {
            context.startSession(reader -> {
                reader.sleepUpTo(Duration.ofMillis(10));
                runRandomRead(reader);
            });
        }
        context.faults.recordTargetRequest();
        model.recordOutcome(transfer, Outcome.UNKNOWN);
        Response response = client.tryExecute(pipeline);
        transfer.isInterrupted = response.isTransientError();
        // Even an unknown outcome is all or nothing.
        model.recordOutcome(
                transfer,
                response.isSuccess()
                        ? Outcome.COMMITTED
                        : response.isOutcomeUnknown() ? Outcome.UNKNOWN : Outcome.NOT_COMMITTED);
        BlockingClient.requireSuccess(response);
    }

    private static Response sendPipeline(BlockingClient client, List<Statement> pipeline) {
        List<Statement> statements = List.copyOf(pipeline);
        pipeline.clear();
        return BlockingClient.requireSuccess(client.tryExecute(statements));
    }

    private void copyReceipt(BlockingClient client, Transfer transfer) {
        client.allowErrors("23503");
        Response response = client.tryExecute(List.of(new Statement(
                "INSERT INTO receipt_copies VALUES ($1, $2)", transfer.id, FIRST_RECEIPT_ID + transfer.id)));
        checks.checkCondition(
                TransferCheck.TRANSFER_REFERENCE,
                !"23503".equals(response.sqlState()),
                "the receipt of %s is missing",
                transfer);
    }

    private void runRandomRead(BlockingClient client) {
        switch (random.nextInt(6)) {
            case 0 -> drawAccountIds(4).forEach(accountId -> readAccounts(client, List.of(accountId)));
            case 1 -> readAccounts(client, drawAccountIds(3));
            case 2 -> {
                Set<Long> requiredIds = model.copyKnownIds();
                model.checkRows(TransferCheck.TRANSFER_SCAN, ACCOUNT_IDS, client.queryRows(ALL_ROWS_SQL), requiredIds);
            }
            case 3 -> readBackup(client);
            case 4 -> {
                client.executeSql("SET lockstep.read_consistency = 'latest'");
                // Only a read that asks every shard also finds the commits that still wait for their acknowledgement.
                readView(client, cluster.delaysCommits() ? model.listAcknowledgedIds() : model.copyKnownIds());
            }
            default -> readView(client, Set.of());
        }
    }

    private void readAccounts(BlockingClient client, List<Long> accountIds) {
        Set<Long> requiredIds = model.copyKnownIds();
        String condition = accountIds.size() == 1
                ? "= " + accountIds.getFirst()
                : "IN (" + Joiner.on(',').join(accountIds) + ")";
        model.checkRows(
                TransferCheck.TRANSFER_KEYED_READ,
                accountIds,
                client.queryRows(ROWS_SQL.formatted("WHERE account " + condition)),
                requiredIds);
    }

    private void readView(BlockingClient client, Set<Long> requiredIds) {
        // A restart of its replicas ends a query that has sent rows.
        client.allowTransientError("72000");
        Set<Long> transferIds = model.checkRows(
                TransferCheck.TRANSFER_VIEW, ACCOUNT_IDS, client.queryRows("SELECT * FROM ledger"), requiredIds);
        model.recordCutRead(client.queryValue("SHOW lockstep.read_positions"), transferIds);
        checks.checkEqual(
                TransferCheck.TRANSFER_VIEW,
                "the total",
                Long.parseLong(client.queryValue("SELECT total FROM ledger_total")),
                TransferModel.ACCOUNT_COUNT * TransferModel.INITIAL_BALANCE);
    }

    /** Sends the statements of {@code lockstep backup}, and reads the second table after its cut has become old. */
    private void readBackup(BlockingClient client) {
        Set<Long> requiredIds = model.copyKnownIds();
        client.allowErrors("40001", "55P03");
        client.executeSql("BEGIN READ ONLY", "SELECT length(definition) FROM lockstep.catalog");
        List<String> rows = new ArrayList<>();
        client.executeSql("COPY accounts (account, balance) TO STDOUT (FORMAT csv)")
                .forEach(row -> rows.add(row.replace(",", ",-1,")));
        client.pauseWithProbability(0.5);
        rows.addAll(client.executeSql("COPY postings (account, transfer, amount) TO STDOUT (FORMAT csv)"));
        model.checkRows(TransferCheck.TRANSFER_BACKUP, ACCOUNT_IDS, rows, requiredIds);
        client.executeSql("COMMIT");
    }

    private void subscribe(BlockingClient client) {
        Multiset<String> rows = TreeMultiset.create();
        client.allowErrors("55000", "57014", "57P03", "72000");
        client.executeSql("SET statement_timeout = " + random.nextInt(1, 2500 * context.faults.getTimeScale()));
        List<List<String>> changes = new ArrayList<>();
        client.connection().setCopyListener(line -> {
            List<String> fields = Splitter.on(',').limit(3).splitToList(line);
            if (!fields.get(1).equals("0")) {
                changes.add(fields);
                return;
            }
            if (changes.isEmpty()) {
                return;
            }
            changes.sort(Comparator.comparingInt(change -> -Integer.parseInt(change.get(1))));
            for (List<String> change : changes) {
                int count = rows.count(change.get(2)) + Integer.parseInt(change.get(1));
                checks.checkCondition(
                        TransferCheck.TRANSFER_FEED, count >= 0, "the feed removes the missing row %s", change);
                rows.setCount(change.get(2), count);
            }
            changes.clear();
            model.checkRows(TransferCheck.TRANSFER_FEED, ACCOUNT_IDS, rows, Set.of());
        });
        client.tryExecuteSql("COPY (SUBSCRIBE ledger) TO STDOUT (FORMAT csv)");
    }
}
