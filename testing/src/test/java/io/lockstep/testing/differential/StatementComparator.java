package io.lockstep.testing.differential;

import static org.assertj.core.api.Assertions.assertThat;

import io.lockstep.sql.SqlState;
import io.lockstep.testing.differential.ReferenceDatabase.RowWrite;
import java.sql.SQLException;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Runs each statement on Lockstep and then on PostgreSQL, and keeps both in the same state across allowed differences. */
final class StatementComparator {
    private final StatementClient lockstep;
    private final ReferenceDatabase postgres;
    private final Atomicity atomicity;
    private final StatementEnvironment environment;
    private final ComparisonCounts counts;
    private final StringBuilder script = new StringBuilder();
    private DocumentedDifferences differences;
    private boolean isInBlock;
    private boolean hasPartialCommit;

    /** Starts the comparison of one transaction, which is a single request unless {@link #beginBlock} follows. */
    StatementComparator(
            StatementClient lockstep,
            ReferenceDatabase postgres,
            Atomicity atomicity,
            StatementEnvironment environment) {
        this.lockstep = lockstep;
        this.postgres = postgres;
        this.atomicity = atomicity;
        this.environment = environment;
        counts = environment.counts();
        differences = new DocumentedDifferences(atomicity, environment.tuning().autocommitBufferRows(), false);
    }

    DocumentedDifferences getDifferences() {
        return differences;
    }

    /** Returns whether Lockstep has reported rows that stay committed, which PostgreSQL has rolled back. */
    boolean hasPartialCommit() {
        return hasPartialCommit;
    }

    String getScript() {
        return script.toString();
    }

    void beginBlock(String sql) throws SQLException {
        differences = new DocumentedDifferences(atomicity, environment.tuning().blockBufferRows(), true);
        isInBlock = true;
        assertThat(compareControl(StatementForm.TRANSACTION_CONTROL, sql)).isTrue();
    }

    /** Runs a statement that ends the block or uses a savepoint, and returns whether it succeeded. */
    boolean compareControl(StatementForm form, String sql) throws SQLException {
        Outcome actual = executeOnLockstep(form, Request.of(sql));
        boolean hasLostSavepoint = actual.sqlState().equals(SqlState.INVALID_SAVEPOINT_SPECIFICATION)
                && differences.mayHaveLostSavepoints();
        if (hasLostSavepoint || isSchemaConflict(actual)) {
            counts.recordOutcome("refused with " + actual.sqlState() + ": "
                    + (hasLostSavepoint ? "savepoint before applied DDL" : "concurrent DDL"));
            postgres.failBlock();
            if (sql.equals("COMMIT")) {
                postgres.client().execute("ROLLBACK").requireSuccess();
            }
        } else {
            assertEqual(actual, postgres.client().execute(sql), false);
        }
        checkPartialCommit(actual);
        return actual.isSuccess();
    }

    BlockState compareSchemaChange(SchemaChange change) throws SQLException {
        Outcome actual =
                executeOnLockstep(isInBlock ? StatementForm.DDL_IN_BLOCK : StatementForm.DDL, Request.of(change.sql()));
        differences.recordSchemaChange(change);
        checkPartialCommit(actual);
        if (isSchemaConflict(actual)) {
            postgres.failBlock();
            return BlockState.FAILED;
        }
        if (change.kind() == SchemaChange.Kind.VIEW) {
            actual.requireSuccess();
            postgres.client().execute(change.postgresSql()).requireSuccess();
            return BlockState.OPEN;
        }

        Outcome expected = postgres.client().execute(change.postgresSql());
        if (isInBlock && actual.isSuccess() && expected.sqlState().startsWith("23")) {
            // Lockstep checks the existing rows when the block commits.
            Outcome commit = executeOnLockstep(StatementForm.TRANSACTION_CONTROL, Request.of("COMMIT"));
            if (!isSchemaConflict(commit)) {
                assertEqual(commit, expected, false);
            }
            checkPartialCommit(commit);
            postgres.client().execute("ROLLBACK").requireSuccess();
            return BlockState.ENDED;
        }
        assertEqual(
                actual,
                new Outcome(expected.results().stream().limit(1).toList(), expected.sqlState(), expected.messages()),
                false);
        return BlockState.afterStatement(actual.isSuccess());
    }

    /** Returns whether {@code statement} succeeded. */
    boolean compareStatement(RandomStatement statement, boolean comparesUnoptimizedPlan) throws SQLException {
        // In a block, the query could be refused in place of the statement.
        Request query = comparesUnoptimizedPlan && !isInBlock ? statement.unoptimizedQuery() : null;
        Outcome unoptimized = null;
        if (query != null) {
            script.append(query.formatScript());
            unoptimized = lockstep.execute(query);
        }
        Outcome actual = executeOnLockstep(statement.form(), statement.request());
        if (unoptimized != null && actual.isSuccess()) {
            compareWithUnoptimized(statement, actual, unoptimized);
        }
        compareWithPostgres(statement, statement.request(), actual);
        return actual.isSuccess();
    }

    /** Sends {@code pipeline} between BEGIN and COMMIT as one request. */
    void comparePipelinedBlock(RandomStatement pipeline) throws SQLException {
        differences = new DocumentedDifferences(atomicity, environment.tuning().blockBufferRows(), true);
        Request block = pipeline.request().wrapInBlock();
        Outcome actual = executeOnLockstep(pipeline.form(), block);
        compareWithPostgres(pipeline, block, actual);
        if (!actual.isSuccess()) {
            script.append("ROLLBACK;\n");
            lockstep.execute("ROLLBACK").requireSuccess();
        }
    }

    private void compareWithUnoptimized(RandomStatement statement, Outcome actual, Outcome unoptimized) {
        counts.recordUnoptimizedRun(statement.form());
        if (statement.writes().isEmpty()) {
            assertThat(actual.formatLines(statement.isOrdered()))
                    .as("result, compared with the unoptimized plan")
                    .isEqualTo(unoptimized.formatLines(statement.isOrdered()));
        } else {
            assertThat(actual.countRows())
                    .as("row count, compared with the unoptimized plan")
                    .isEqualTo(unoptimized.requireSuccess().countRows());
        }
    }

    private void compareWithPostgres(RandomStatement statement, Request sentRequest, Outcome actual)
            throws SQLException {
        if (actual.isSuccess()) {
            Outcome expected = postgres.client().execute(sentRequest);
            differences.recordStatement(statement, ReferenceDatabase.parseRowWrites(expected), true);
            assertEqual(actual, expected, statement.isOrdered());
            assertThat(differences.requiresRefusal())
                    .as("wrote a second shard key value under single_key")
                    .isFalse();
            return;
        }
        compareFailure(statement, actual);
        checkPartialCommit(actual);
        if (isInBlock) {
            postgres.failBlock();
        }
    }

    private void compareFailure(RandomStatement statement, Outcome actual) throws SQLException {
        Outcome expected = postgres.executeAndRollBack(statement.request(), isInBlock);
        Outcome dryRun = postgres.executeWithoutWriting(statement.request(), isInBlock);
        List<RowWrite> inputRows = ReferenceDatabase.parseRowWrites(dryRun);
        List<RowWrite> reachedRows = ReferenceDatabase.parseRowWrites(expected);
        differences.recordStatement(statement, inputRows, dryRun.isSuccess());
        differences.recordStatement(statement, reachedRows, true);

        Optional<String> refusalReason = isSchemaConflict(actual)
                ? Optional.of("concurrent DDL")
                : differences.findRefusalReason(actual.sqlState(), statement);
        if (actual.sqlState().equals(expected.sqlState())) {
            assertEqual(actual, expected, false);
        } else if (refusalReason.isPresent()) {
            counts.recordOutcome("refused with " + actual.sqlState() + ": " + refusalReason.get());
        } else if (Stream.of(inputRows, reachedRows)
                .anyMatch(rows ->
                        differences.allowsEitherError(actual.sqlState(), expected.sqlState(), statement, rows))) {
            counts.recordOutcome("failed on both with the errors of different rows");
        } else {
            assertEqual(actual, expected, statement.isOrdered());
        }
    }

    /** A block with DDL may fail if another session creates or truncates any relation. */
    private boolean isSchemaConflict(Outcome actual) {

        return environment.isConcurrent()
                && isInBlock
                && differences.hasSchemaChanges()
                && actual.sqlState().equals(SqlState.SERIALIZATION_FAILURE);
    }

    private void checkPartialCommit(Outcome actual) {
        if (actual.reportsPartialCommit()) {
            assertThat(differences.allowsPartialCommit())
                    .as("the manual allows the partial commit %s", actual.messages())
                    .isTrue();
            hasPartialCommit = true;
        }
    }

    private Outcome executeOnLockstep(StatementForm form, Request request) throws SQLException {
        script.append(request.formatScript());
        Outcome outcome = lockstep.execute(request);
        outcome.messages()
                .forEach(message ->
                        script.append("-- ").append(message.replace('\n', ' ')).append('\n'));
        counts.recordRequest(form, request, outcome);
        return outcome;
    }

    private void assertEqual(Outcome actual, Outcome expected, boolean isOrdered) {
        assertThat(actual.formatLines(isOrdered))
                .as(
                        "outcome, compared with PostgreSQL%s",
                        expected.isSuccess() ? "" : "'s " + expected.messages().getLast())
                .isEqualTo(expected.formatLines(isOrdered));
        if (!actual.isSuccess()) {
            counts.recordOutcome("failed on both with " + actual.sqlState());
        }
    }
}
