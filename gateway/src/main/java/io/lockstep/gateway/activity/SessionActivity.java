package io.lockstep.gateway.activity;

import io.lockstep.protocol.cluster.LockId;
import io.lockstep.runtime.Cancellable;
import io.lockstep.runtime.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ObjIntConsumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What one session is doing, and since when. A statement's time is what it spends on the loop, which is sampled, plus every
 * wait of the connection until the next statement. So a queued write is charged to the statement that sends it.
 */
public final class SessionActivity {
    private final EventLoop loop;
    private final CoarseClock clock;
    private final long sessionStartMicros;
    private final List<Supplier<Stream<LockId>>> lockWaits = new ArrayList<>(0);
    private String query = "";
    private @Nullable StatementCounters counters;
    private long queryStartMicros;
    private long transactionStartMicros;
    private long readyMicros;
    private long callNanos;
    private long timerStartNanos;
    /** The calls for which the running timer stands, or 0 if none is running. */
    private int timerWeight;

    private boolean isWaiting;
    private @Nullable ObjIntConsumer<String> scanListener;

    public SessionActivity(EventLoop loop, CoarseClock clock) {
        this.loop = loop;
        this.clock = clock;
        this.sessionStartMicros = loop.wallClockMicros();
    }

    /** Records the text that the session is about to parse or run. */
    public void setQuery(String sql) {
        query = QueryText.truncate(sql);
        queryStartMicros = clock.getMicros();
        if (transactionStartMicros == 0) {
            transactionStartMicros = queryStartMicros;
        }
    }

    public void beginStatement(String sql, StatementCounters statementCounters) {
        setQuery(sql);
        stopTimer();
        counters = statementCounters;
        callNanos = 0;
        int weight = statementCounters.countCall();
        startTimer(isWaiting ? 1 : weight);
    }

    /** Records that the client fetches further rows of a statement. */
    public void continueStatement(StatementCounters statementCounters) {
        setQuery(statementCounters.query);
        stopTimer();
        counters = statementCounters;
        startTimer(1);
    }

    public void addRows(long count) {
        if (counters != null) {
            counters.addRows(count);
        }
    }

    /** Records that the connection is suspended until {@link #endStep}. */
    public void beginWait() {
        stopTimer();
        isWaiting = true;
        startTimer(1);
    }

    /** Records that a protocol message has been processed. */
    public void endStep() {
        stopTimer();
        isWaiting = false;
    }

    public void endRequest(boolean isInTransaction) {
        stopTimer();
        counters = null;
        readyMicros = clock.getMicros();
        if (!isInTransaction) {
            transactionStartMicros = 0;
        }
    }

    /** Lists the locks of {@code awaitedLocks} as awaited, until the result is cancelled. */
    public Cancellable addLockWait(Supplier<Stream<LockId>> awaitedLocks) {
        lockWaits.add(awaitedLocks);
        return () -> lockWaits.remove(awaitedLocks);
    }

    /** Sets what is told the relation and the row count of each page that the running statement receives. */
    public void setScanListener(@Nullable ObjIntConsumer<String> listener) {
        scanListener = listener;
    }

    public @Nullable ObjIntConsumer<String> getScanListener() {
        return scanListener;
    }

    public List<LockId> listAwaitedLocks() {
        return lockWaits.stream().flatMap(Supplier::get).distinct().toList();
    }

    public String getQuery() {
        return QueryText.hidePassword(query);
    }

    public long getSessionStartMicros() {
        return sessionStartMicros;
    }

    public long getTransactionStartMicros() {
        return transactionStartMicros;
    }

    public long getQueryStartMicros() {
        return queryStartMicros;
    }

    public long getStateChangeMicros() {
        return Math.max(queryStartMicros, readyMicros);
    }

    private void startTimer(int weight) {
        timerWeight = weight;
        if (weight > 0) {
            timerStartNanos = loop.nowNanos();
        }
    }

    private void stopTimer() {
        if (timerWeight > 0 && counters != null) {
            long elapsedNanos = loop.nowNanos() - timerStartNanos;
            callNanos += elapsedNanos;
            counters.totalNanos += elapsedNanos * timerWeight;
            counters.maxNanos = Math.max(counters.maxNanos, callNanos);
        }
        timerWeight = 0;
    }
}
