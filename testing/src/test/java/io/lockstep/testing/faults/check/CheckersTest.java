package io.lockstep.testing.faults.check;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.lockstep.testing.faults.history.AdminStatement;
import io.lockstep.testing.faults.history.AdminStatement.Kind;
import io.lockstep.testing.faults.history.Call;
import io.lockstep.testing.faults.history.Operation;
import io.lockstep.testing.faults.history.Query;
import io.lockstep.testing.faults.history.Query.Shape;
import io.lockstep.testing.faults.history.QueryResult;
import io.lockstep.testing.faults.history.Read;
import io.lockstep.testing.faults.history.Write;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Each test adds one anomaly to a valid history. Account 1 is on shard 0 and account 2 on shard 1, and an account's
 * version equals its log index.
 */
class CheckersTest {
    private static final long WRITER = 1;
    private static final long READER = 2;
    private static final long FIRST_WRITE = 101;
    private static final long SECOND_WRITE = 102;
    private static final long THIRD_WRITE = 103;

    private final List<Operation> operations = new ArrayList<>();
    private final List<List<Long>> entries = new ArrayList<>();
    private long timeMicros;
    private int hostIndex;
    private Runnable recovery = () -> {
        addAdminStatement(Kind.AWAIT_RECOVERY, List.of());
        addProbeWrite(0);
        addProbeWrite(1);
    };

    @BeforeEach
    void writeTwoVersions() {
        addAcknowledgedWrite(WRITER, FIRST_WRITE, 1, 1, 1);
        addAcknowledgedWrite(WRITER, SECOND_WRITE, 1, 2, 1);
    }

    @Test
    void acceptsLaggingReadsWithoutToken() {
        addRead(READER, Read.Mode.SESSION, createTotals(1));
        addRead(READER, Read.Mode.SESSION, createAccount(2), createTotals(2));
        assertFailedCheckers();
    }

    @Test
    void acceptsEitherOutcomeOfUnknownWrite() {
        addFailedWrite("08007");
        assertFailedCheckers();
        addEntry(THIRD_WRITE, 1, 3, 1);
        addRead(READER, Read.Mode.SESSION, createTotals(3));
        assertFailedCheckers();
    }

    @Test
    void requiresEnoughOperationsForEachChecker() {
        for (int i = 1; i < new TokenReadChecker().getMinCheckCount(); i++) {
            addRead(READER, Read.Mode.TOKEN, createTotals(2));
        }
        assertFailedCheckers();
        assertThat(checkHistory().inconclusiveCheckers()).contains("TokenReadChecker");

        addRead(READER, Read.Mode.TOKEN, createTotals(2));
        CheckReport report = checkHistory();
        assertThat(report.inconclusiveCheckers())
                .doesNotContain("TokenReadChecker")
                .contains("VisibilityChecker");
        assertThat(report.hasPassed()).isFalse();
    }

    @Test
    void rejectsLostWrite() {
        entries.removeLast();
        assertFailedCheckers(DurabilityChecker.class);
    }

    @Test
    void rejectsWriteAppliedTwice() {
        addFailedWrite("08007");
        addEntry(THIRD_WRITE, 1, 3, 1);
        addEntry(THIRD_WRITE, 1, 4, 1);
        assertFailedCheckers(DurabilityChecker.class);
    }

    @Test
    void rejectsViewThatNeverCatchesUp() {
        addRead(READER, Read.Mode.FINAL, createGrandTotal(1, 0, 1));
        assertFailedCheckers(DurabilityChecker.class);
    }

    @Test
    void rejectsStaleTokenRead() {
        addRead(READER, Read.Mode.TOKEN, createTotals(1));
        assertFailedCheckers(TokenReadChecker.class);
    }

    @Test
    void rejectsPartialTransaction() {
        addRead(
                READER,
                Read.Mode.SESSION,
                createResult(Shape.OUTGOING_LINKS, 2, 0, List.of(List.of(1L, 2L, 1L, FIRST_WRITE, 1L, 2L))));
        assertFailedCheckers(CommittedPrefixChecker.class);
    }

    @Test
    void rejectsTwoVersionsOfJoinedRow() {
        addRead(
                READER,
                Read.Mode.SESSION,
                createResult(
                        Shape.INCOMING_LINKS,
                        2,
                        0,
                        List.of(List.of(1L, 2L, 1L, FIRST_WRITE, 1L, 1L), List.of(1L, 2L, 2L, SECOND_WRITE, 1L, 2L))));
        assertFailedCheckers(CommittedPrefixChecker.class);
    }

    @Test
    void rejectsMissingIncomingLinks() {
        addRead(READER, Read.Mode.SESSION, createResult(Shape.INCOMING_LINKS, 2, 0, List.of()));
        assertFailedCheckers(CommittedPrefixChecker.class);
    }

    @Test
    void rejectsWrongAggregate() {
        addRead(READER, Read.Mode.SESSION, createGrandTotal(2, 0, 3));
        assertFailedCheckers(CommittedPrefixChecker.class);
    }

    @Test
    void rejectsUnknownWriteThatDisappearsAtLaterCut() {
        addFailedWrite("08007");
        addEntry(THIRD_WRITE, 1, 3, 1);
        addRead(READER, Read.Mode.SESSION, createTotals(3));
        addRead(
                READER,
                Read.Mode.SESSION,
                createResult(Shape.TOTALS, 4, 0, createTotals(2).rows()));
        assertFailedCheckers(CommittedPrefixChecker.class, MonotonicSessionChecker.class);
    }

    @Test
    void rejectsSessionThatMovesBackward() {
        addRead(READER, Read.Mode.SESSION, createTotals(2));
        addRead(READER, Read.Mode.SESSION, createTotals(1));
        assertFailedCheckers(MonotonicSessionChecker.class);
    }

    @Test
    void rejectsSessionThatMissesItsOwnWrite() {
        addRead(WRITER, Read.Mode.SESSION, createTotals(1));
        assertFailedCheckers(MonotonicSessionChecker.class);
    }

    @Test
    void rejectsIncomparableCuts() {
        addRead(READER, Read.Mode.SESSION, createGrandTotal(1, 5, 1));
        addRead(WRITER, Read.Mode.SESSION, createGrandTotal(2, 0, 2));
        assertFailedCheckers(MonotonicSessionChecker.class);
    }

    @Test
    void rejectsBuildWithoutCreatorsWrites() {
        addAdminStatement(Kind.BUILD_VIEW, List.of());
        addRead(READER, Read.Mode.SESSION, createTotals(1));
        assertFailedCheckers(WholeRebuildChecker.class);
    }

    @Test
    void rejectsEmptyViewDuringBuild() {
        addAdminStatement(Kind.BUILD_VIEW, List.of());
        timeMicros -= 2;
        addRead(READER, Read.Mode.SESSION, createResult(Shape.TOTALS, 2, 0, List.of()));
        assertFailedCheckers(CommittedPrefixChecker.class, WholeRebuildChecker.class);
    }

    @Test
    void rejectsCutWithoutReferencedRow() {
        addAcknowledgedWrite(3, THIRD_WRITE, 2, 1, 1);
        addRead(READER, Read.Mode.SESSION, createGrandTotal(0, 1, 1));
        assertFailedCheckers(CausalCutChecker.class);
    }

    @Test
    void rejectsCutWithoutWhatTheWriterHadRead() {
        addRead(3, Read.Mode.SESSION, createAccount(2));
        addAcknowledgedWrite(3, THIRD_WRITE, 2, 1, 2);
        addRead(READER, Read.Mode.SESSION, createGrandTotal(1, 1, 2));
        assertFailedCheckers(CausalCutChecker.class);
    }

    @Test
    void rejectsAuditMismatch() {
        addAdminStatement(Kind.LIST_AUDIT_MISMATCHES, List.of("missing row"));
        assertFailedCheckers(AuditChecker.class);
    }

    @ParameterizedTest
    @ValueSource(strings = {"40001", "53000", "55P03", "57P01", "57P03"})
    void rejectsRefusedWriteThatCommitted(String sqlState) {
        addFailedWrite(sqlState);
        assertFailedCheckers();
        addEntry(THIRD_WRITE, 1, 3, 1);
        assertFailedCheckers(ErrorChecker.class);
    }

    @ParameterizedTest
    @ValueSource(strings = {"XX000", "23503"})
    void rejectsUnexpectedSqlState(String sqlState) {
        addFailedWrite(sqlState);
        assertFailedCheckers(ErrorChecker.class);
    }

    @Test
    void rejectsStaleKeyedRead() {
        addRead(READER, Read.Mode.SESSION, createAccount(1));
        assertFailedCheckers(LinearizabilityChecker.class);
    }

    @Test
    void rejectsKeyedReadOfUncommittedVersion() {
        addRead(READER, Read.Mode.SESSION, createAccount(3));
        assertFailedCheckers(LinearizabilityChecker.class);
    }

    @Test
    void rejectsStaleLatestRead() {
        addRead(READER, Read.Mode.LATEST, createTotals(1));
        assertFailedCheckers(LatestReadChecker.class);
    }

    @Test
    void rejectsTransactionAtTwoCuts() {
        addRead(READER, Read.Mode.SESSION, createTotals(1), createTotals(2));
        assertFailedCheckers(ReadOnlyTransactionChecker.class);
    }

    @Test
    void rejectsTableReadAheadOfTransactionCut() {
        addRead(READER, Read.Mode.SESSION, createTotals(1), createAccount(2));
        assertFailedCheckers(ReadOnlyTransactionChecker.class);
    }

    @Test
    void rejectsViewThatLagsAfterThirtySecondsWithAllNodesUp() {
        addNodeListings(29);
        addRead(READER, Read.Mode.SESSION, createTotals(1));
        assertFailedCheckers();
        addNodeListings(3);
        addRead(READER, Read.Mode.SESSION, createTotals(1));
        addNodeListings(1);
        assertFailedCheckers(VisibilityChecker.class);
    }

    @Test
    void acceptsViewThatLagsSoonAfterANodeWasDown() {
        addNodeListings(40);
        addAdminStatement(Kind.LIST_UNREADY_NODES, List.of("2"));
        addNodeListings(29);
        addRead(READER, Read.Mode.SESSION, createTotals(1));
        addNodeListings(10);
        assertFailedCheckers();
    }

    @Test
    void rejectsNodeThatNeverComesUp() {
        recovery = () -> {
            addAdminStatement(Kind.AWAIT_RECOVERY, List.of("2"));
            addProbeWrite(0);
            addProbeWrite(1);
        };
        assertFailedCheckers(AvailabilityChecker.class);
    }

    @Test
    void rejectsShardWhoseWritesNeverResume() {
        recovery = () -> {
            addProbeWrite(1);
            addAdminStatement(Kind.AWAIT_RECOVERY, List.of());
            addProbeWrite(0);
        };
        assertFailedCheckers(AvailabilityChecker.class);
    }

    @Test
    void rejectsLatestReadsThatResumeLate() {
        Runnable writes = recovery;
        recovery = () -> {
            writes.run();
            timeMicros += SECONDS.toMicros(31);
        };
        assertFailedCheckers(AvailabilityChecker.class);
    }

    @Test
    void rejectsNodeThatAnswersOnlyReadsWithoutToken() {
        Runnable writes = recovery;
        recovery = () -> {
            writes.run();
            hostIndex = 1;
            addRead(READER, Read.Mode.FINAL, createGrandTotal(99, 99, entries.size()));
            hostIndex = 0;
        };
        assertFailedCheckers(AvailabilityChecker.class);
    }

    private void addNodeListings(int secondCount) {
        for (int second = 0; second < secondCount; second++) {
            timeMicros += SECONDS.toMicros(1);
            addAdminStatement(Kind.LIST_UNREADY_NODES, List.of());
        }
    }

    private void addProbeWrite(int shardId) {
        long id = 900L + shardId;
        operations.add(new Write(createCall(id, Call.SUCCESS), Write.Mode.PIPELINED, id, id, id, 1, shardId, 90));
        entries.add(List.of(id, 1L, id, id, (long) shardId));
    }

    private CheckReport checkHistory() {
        int operationCount = operations.size();
        int entryCount = entries.size();
        recovery.run();
        QueryResult grandTotal = createGrandTotal(99, 99, entries.size());
        addRead(
                98,
                Read.Mode.LATEST,
                grandTotal,
                new QueryResult(new Query(Shape.ENTRIES, "table", 0), entries, QueryResult.NO_CUT, List.of()));
        addRead(99, Read.Mode.FINAL, grandTotal);
        addAdminStatement(Kind.VERIFY_VIEW, List.of());
        addAdminStatement(Kind.LIST_AUDIT_MISMATCHES, List.of());
        CheckReport report = CheckReport.checkHistory(new History(operations));
        operations.subList(operationCount, operations.size()).clear();
        entries.subList(entryCount, entries.size()).clear();
        return report;
    }

    private void assertFailedCheckers(Class<?>... expectedCheckers) {
        CheckReport report = checkHistory();
        assertThat(report.failedCheckers())
                .as(report.text())
                .isEqualTo(Stream.of(expectedCheckers).map(Class::getSimpleName).toList());
    }

    private void addAcknowledgedWrite(long sessionId, long writeId, int accountId, long version, long targetId) {
        operations.add(new Write(
                createCall(sessionId, Call.SUCCESS),
                Write.Mode.PIPELINED,
                writeId,
                accountId,
                targetId,
                version,
                accountId - 1,
                version));
        addEntry(writeId, accountId, version, targetId);
    }

    private void addFailedWrite(String sqlState) {
        operations.add(new Write(
                createCall(WRITER, sqlState),
                Write.Mode.PIPELINED,
                THIRD_WRITE,
                1,
                1,
                Write.UNKNOWN,
                Write.UNKNOWN,
                Write.UNKNOWN));
    }

    private void addEntry(long writeId, long accountId, long version, long targetId) {
        entries.add(List.of(accountId, version, writeId, targetId, accountId - 1));
    }

    private void addRead(long sessionId, Read.Mode mode, QueryResult... results) {
        operations.add(new Read(
                createCall(sessionId, Call.SUCCESS),
                mode,
                SECOND_WRITE,
                Stream.of(results).map(QueryResult::query).toList(),
                List.of(results)));
    }

    private void addAdminStatement(Kind kind, List<String> rows) {
        operations.add(new AdminStatement(createCall(WRITER, Call.SUCCESS), kind, "view", "", rows));
    }

    private Call createCall(long sessionId, String sqlState) {
        timeMicros += 2;
        return new Call(sessionId, hostIndex, timeMicros, timeMicros + 1, sqlState, "");
    }

    private static QueryResult createAccount(long version) {
        return new QueryResult(
                new Query(Shape.ACCOUNT, "table", 1), List.of(List.of(1L, version)), QueryResult.NO_CUT, List.of());
    }

    private static QueryResult createTotals(long version) {
        long writeIdSum = LongStream.range(FIRST_WRITE, FIRST_WRITE + version).sum();
        return createResult(Shape.TOTALS, version, 0, List.of(List.of(1L, version, writeIdSum, version)));
    }

    private static QueryResult createGrandTotal(long firstPosition, long secondPosition, long entryCount) {
        return createResult(Shape.GRAND_TOTAL, firstPosition, secondPosition, List.of(List.of(entryCount)));
    }

    private static QueryResult createResult(
            Shape shape, long firstPosition, long secondPosition, List<List<Long>> rows) {
        return new QueryResult(
                new Query(shape, "view", 1),
                rows,
                firstPosition + secondPosition,
                List.of(firstPosition, secondPosition));
    }
}
