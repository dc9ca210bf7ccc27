package io.lockstep.bench.workload;

import io.lockstep.bench.report.Measure;
import io.lockstep.bench.wire.PipelinedConnection;
import io.lockstep.bench.wire.ResultRow;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Reads the key of an acknowledged write. With the write's token, the answer must reflect the write. */
public final class ReadBack implements Operation {
    private final Operation read;
    private final Predicate<ResultRow> reflectsWrite;
    private final Measure measure;
    private final @Nullable String token;
    private boolean awaitsSessionRow;
    private boolean hasSeenWrite;

    ReadBack(Operation read, Predicate<ResultRow> reflectsWrite, Measure measure, @Nullable String token) {
        this.read = read;
        this.reflectsWrite = reflectsWrite;
        this.measure = measure;
        this.token = token;
    }

    /** Returns whether this read carries no token and has to be repeated, because the write is not visible yet. */
    public boolean needsPolling() {
        return measure == Measure.VISIBILITY && !hasSeenWrite;
    }

    @Override
    public Measure measure() {
        return measure;
    }

    @Override
    public long routingKey() {
        return read.routingKey();
    }

    @Override
    public void send(PipelinedConnection connection) {
        if (token != null) {
            awaitsSessionRow = true;
            Query.SET_SESSION.send(connection, token);
        }
        read.send(connection);
    }

    @Override
    public void onRow(ResultRow row, SessionChecker session) {
        if (awaitsSessionRow) {
            awaitsSessionRow = false;
            session.reset();
        } else {
            read.onRow(row, session);
            hasSeenWrite = reflectsWrite.test(row);
        }
    }

    @Override
    public void onSuccess(SessionChecker session) {
        if (needsPolling()) {
            return;
        }
        read.onSuccess(session);
        if (!hasSeenWrite) {
            session.reportViolation(read + " misses the write of token " + token);
        }
    }
}
