package io.lockstep.testing.ddl;

import io.lockstep.testing.ddl.Step.Kind;
import io.lockstep.testing.simulator.SqlClient.Response;
import io.lockstep.testing.simulator.feature.Outcome;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.random.RandomGenerator;

/** Runs random transactions, each under one shard key value, and ends them in every way that a client can. */
final class DdlWriter {
    private static final int KEY_COUNT = 4;
    private static final int RECENT_OBJECT_COUNT = 3;
    private static final Duration MAX_DELAY = Duration.ofMillis(150);

    /** A transaction has at most one step of each group, since a block cannot alter a table that it has written. */
    private static final List<List<Kind>> DDL_GROUPS = List.of(
            List.of(Kind.REFILL),
            List.of(Kind.CREATE_TABLE, Kind.CREATE_TABLE, Kind.DROP_TABLE),
            List.of(Kind.ADD_COLUMN, Kind.DROP_COLUMN),
            List.of(Kind.ADD_CHECK, Kind.ADD_CHECK, Kind.DROP_CHECK));

    private static final List<List<Kind>> WRITE_GROUPS =
            List.of(List.of(Kind.INSERT_PRICE), List.of(Kind.INSERT_ROW), List.of(Kind.VIOLATE_CHECK));

    private final DdlHistory history;
    private final RandomGenerator random;

    DdlWriter(DdlHistory history, RandomGenerator random) {
        this.history = history;
        this.random = random;
    }

    void runDdlTransaction(DdlClient client) {
        Transaction transaction = history.startTransaction(id -> drawSteps(DDL_GROUPS, random.nextInt(1, 4), id));
        List<String> statements = drawStatements(client, transaction);

        if (random.nextInt(6) == 0) {
            statements.add("SELECT 1 / 0");
            client.allowErrors("22012");
        }
        // Other sessions can now aim at this transaction's objects before they exist.
        client.sleepUpTo(MAX_DELAY);
        if (random.nextInt(6) == 0) {
            client.scheduleCancel(MAX_DELAY);
        }
        switch (random.nextInt(6)) {
            case 0, 1 -> commit(client, transaction, statements);
            case 2 -> {
                statements.addFirst("BEGIN");
                statements.addLast("COMMIT");
                commit(client, transaction, statements);
            }
            default -> runBlock(client, transaction, statements);
        }
    }

    void runWriteTransaction(DdlClient client) {
        Transaction transaction = history.startTransaction(id -> drawSteps(WRITE_GROUPS, 1, id));
        List<String> statements = drawStatements(client, transaction);
        if (random.nextInt(4) == 0) {
            runBlock(client, transaction, statements);
        } else {
            commit(client, transaction, statements);
        }
    }

    /** Returns one of the newest objects of {@code creationKind}, committed or not, or null. */
    Step drawObject(Kind creationKind) {
        List<Step> creations = history.listSteps(creationKind).reversed();
        return creations.isEmpty()
                ? null
                : creations.get(random.nextInt(Math.min(creations.size(), random.nextInt(RECENT_OBJECT_COUNT) + 1)));
    }

    private void runBlock(DdlClient client, Transaction transaction, List<String> statements) {
        statements.addFirst("BEGIN");
        for (String sql : statements) {
            if (!client.tryExecute(List.of(sql)).isSuccess()) {
                return;
            }
        }
        if (random.nextBoolean()) {
            client.recordTargetRequest();
            client.sleepUpTo(MAX_DELAY);
        }
        int ending = random.nextInt(8);
        if (ending == 0) {
            client.tryExecute(List.of("ROLLBACK"));
        } else if (ending > 1) {
            commit(client, transaction, List.of("COMMIT"));
        }
    }

    private void commit(DdlClient client, Transaction transaction, List<String> statements) {
        if (transaction.hasDdl()) {
            client.recordTargetRequest();
        }
        history.recordCommitRequest(transaction);
        Response response = client.tryExecute(statements);
        history.recordOutcome(transaction, Outcome.fromResponse(response));
    }

    private List<Step> drawSteps(List<List<Kind>> groups, int count, long id) {
        List<List<Kind>> shuffledGroups = new ArrayList<>(groups);
        Collections.shuffle(shuffledGroups, random);
        return shuffledGroups.stream()
                .map(kinds -> drawStep(kinds.get(random.nextInt(kinds.size())), id))
                .filter(Objects::nonNull)
                .limit(count)
                .toList();
    }

    private Step drawStep(Kind kind, long id) {
        if (kind == Kind.REFILL || kind == Kind.INSERT_PRICE) {
            return new Step(kind, random.nextInt(Step.PRICE_TABLE_COUNT));
        }
        Kind creationKind = kind == Kind.VIOLATE_CHECK ? Kind.ADD_CHECK : kind.getPrerequisite();
        if (creationKind == null) {
            return new Step(kind, id);
        }
        Step creation = drawObject(creationKind);
        return creation == null ? null : new Step(kind, creation.target());
    }

    /** Also allows the errors that the statements can get. */
    private List<String> drawStatements(DdlClient client, Transaction transaction) {
        int key = random.nextInt(KEY_COUNT);
        List<String> statements = new ArrayList<>();
        client.allowErrors("40P01");
        for (Step step : transaction.steps) {
            boolean isTargetCommitted = step.kind().getPrerequisite() != null && history.isAcknowledged(step.target());
            statements.addAll(step.drawStatements(random, transaction.id, key, isTargetCommitted));
            switch (step.kind()) {
                case DROP_TABLE, INSERT_ROW -> client.allowErrors("42P01");
                case DROP_COLUMN -> client.allowErrors("42703");
                case DROP_CHECK -> client.allowErrors("42704");
                case ADD_CHECK, VIOLATE_CHECK -> client.allowErrors("23514");
                default -> {}
            }
        }
        statements.add(
                random.nextBoolean() ? 0 : statements.size(),
                "INSERT INTO journal VALUES (%d, %d)".formatted(key, transaction.id));
        return statements;
    }
}
