package io.lockstep.gateway.statement;

import io.lockstep.gateway.async.Futures;
import io.lockstep.gateway.session.Session;
import io.lockstep.gateway.transaction.WriteOutcome;
import io.lockstep.pgwire.BackendMessages;
import io.lockstep.pgwire.FormatCodes;
import io.lockstep.pgwire.OutputBuffer;
import io.lockstep.pgwire.SessionMemory;
import io.lockstep.runtime.async.LoopFuture;
import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.runtime.work.Computation;
import io.lockstep.runtime.work.WorkMeter;
import io.lockstep.sql.SqlError;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.SqlState;
import io.lockstep.sql.type.ValueCosts;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/**
 * The replies of writes that are queued in the transaction. The messages that follow such a write are handled
 * speculatively and their output is held back. If the write fails, that output is discarded and their effects are
 * undone, so the client sees what it would have seen had each statement run at once.
 */
final class DeferredReplies {
    private static final int MAX_DEFERRED_BYTES = 1 << 20;
    private static final int BYTES_PER_REPLY = 256;

    // The limits for what the reservations of the replies do not cover.
    private static final int MAX_UNRESERVED_BYTES = 16 << 10;
    private static final int MAX_UNRESERVED_ACTION_COUNT = 64;

    /** Fewer bytes of returned rows are too cheap to encode to need the work meter. */
    private static final int MAX_UNMETERED_BYTES = 1 << 10;

    private record Reply(
            int outputOffset,
            PreparedStatement statement,
            FormatCodes formats,
            boolean isUndescribed,
            String command,
            WriteOutcome outcome) {}

    private record UndoAction(int replyIndex, Runnable action) {}

    private final Session session;
    private final OutputBuffer output;
    private final List<Reply> replies = new ArrayList<>();
    private final List<UndoAction> undoActions = new ArrayList<>();
    private long reservedBytes;
    private boolean lacksMemory;
    private boolean hasWidePadding;

    DeferredReplies(Session session) {
        this.session = session;
        this.output = session.connection().output();
    }

    boolean isEmpty() {
        return replies.isEmpty();
    }

    boolean isFull() {
        return !replies.isEmpty()
                && (lacksMemory
                        || output.deferredBytes() >= Math.min(MAX_DEFERRED_BYTES, reservedBytes + MAX_UNRESERVED_BYTES)
                        || undoActions.size() >= replies.size() + MAX_UNRESERVED_ACTION_COUNT
                        || session.coordinator().rows().isQueueFull());
    }

    void add(Portal portal, String command, WriteOutcome outcome) {
        replies.add(new Reply(
                output.defer(), portal.statement(), portal.formats(), portal.isUndescribed(), command, outcome));
        hasWidePadding |= portal.statement().hasWidePadding();
        // The queued write keeps its parameters after the portal is closed, unless it is sent at once.
        long byteCount = BYTES_PER_REPLY + portal.parameterBytes();
        lacksMemory = isFull() || !session.connection().memory().tryReserve(byteCount);
        reservedBytes += lacksMemory ? 0 : byteCount;
    }

    void addUndoAction(Runnable action) {
        if (!replies.isEmpty()) {
            undoActions.add(new UndoAction(replies.size() - 1, action));
        }
    }

    /** Runs the queued writes, without committing them, and writes their replies. */
    LoopFuture<Void> flushWrites() {
        return isEmpty()
                ? LoopFuture.DONE
                : writeAfter(session.coordinator().rows().flush(), false);
    }

    /**
     * Writes the replies once {@code request}, a flush or commit, completes, and returns its outcome.
     *
     * @param isImplicitCommit whether a failure must also fail the last statement, which would otherwise look committed
     */
    LoopFuture<Void> writeAfter(LoopFuture<Void> request, boolean isImplicitCommit) {
        if (replies.isEmpty()) {
            return request;
        }
        return request.handleCompose((_, failure) -> {
            int replyCount = countSucceeded(failure != null && isImplicitCommit);
            if (hasWidePadding || sumReturnedBytes(replyCount) > MAX_UNMETERED_BYTES) {
                return encodeAndWriteReplies(replyCount).thenCompose(_ -> request);
            }
            writeReplies(replyCount, List.of());
            return request;
        });
    }

    private long sumReturnedBytes(int replyCount) {
        long byteCount = 0;
        for (int index = 0; index < replyCount; index++) {
            byteCount += replies.get(index).outcome.sumReturnedBytes();
        }
        return byteCount;
    }

    private int countSucceeded(boolean failsLastReply) {
        int replyCount = 0;
        while (replyCount < replies.size() - (failsLastReply ? 1 : 0)
                && replies.get(replyCount).outcome.hasSucceeded()) {
            replyCount++;
        }
        return replyCount;
    }

    /** The writes may have committed, so a cancellation does not stop this. */
    private LoopFuture<Void> encodeAndWriteReplies(int replyCount) {
        List<Reply> succeeded = List.copyOf(replies.subList(0, replyCount));
        ZoneId timeZone = session.settings().timeZone();
        Supplier<List<ByteWriter>> encoding = () ->
                succeeded.stream().map(reply -> encodeDataRows(reply, timeZone)).toList();
        List<ByteWriter> rows = WorkMeter.tryWithinBudget(encoding);
        if (rows != null) {
            writeReplies(replyCount, rows);
            return LoopFuture.DONE;
        }
        SessionMemory.Allocation memory = session.connection().memory().createAllocation("the returned rows");
        return Futures.call(() -> {
                    memory.resize(sumReturnedBytes(replyCount));
                    LoopFuture<List<ByteWriter>> encoded = new LoopFuture<>();
                    var _ = Computation.start(
                            session.lane().loop(), encoding, encoded::complete, encoded::completeExceptionally);
                    return encoded;
                })
                .whenComplete((_, _) -> memory.release())
                .exceptionally(failure -> {
                    writeReplies(0, List.of());
                    throw createUnsentResultError(Futures.toSqlError(failure));
                })
                .thenAccept(result -> writeReplies(replyCount, result));
    }

    private SqlException createUnsentResultError(SqlError cause) {
        return session.coordinator().isInBlock()
                ? new SqlException(cause)
                : new SqlException(
                        SqlState.TRANSACTION_RESOLUTION_UNKNOWN,
                        "the transaction may have committed, but its result cannot be sent: " + cause.message());
    }

    private static ByteWriter encodeDataRows(Reply reply, ZoneId timeZone) {
        ByteWriter messages = new ByteWriter();
        if (reply.statement.returnsRows()) {
            writeDataRows(reply, timeZone, messages);
        }
        return messages;
    }

    private static void writeDataRows(Reply reply, ZoneId timeZone, ByteWriter messages) {
        List<Object[]> rows = reply.outcome.decodeReturnedRows();
        // Growth by doubling would need up to three times the size of a large result.
        var _ = messages.reserve(Math.toIntExact(reply.outcome.sumReturnedBytes() * 17 / 16));
        for (int index = 0; index < rows.size(); index++) {
            Object[] row = rows.get(index);
            ValueCosts.chargeRow(row);
            BackendMessages.writeDataRow(messages, row, reply.statement.columns(), reply.formats, timeZone);
        }
    }

    /** {@code rows} has the DataRow messages of each reply, or is empty if they are to be encoded here. */
    private void writeReplies(int replyCount, List<ByteWriter> rows) {
        ByteWriter deferred = output.takeDeferred();
        ByteWriter out = output.writer();
        int index = 0;
        try {
            for (; index < replyCount; index++) {
                Reply reply = replies.get(index);
                if (reply.statement.returnsRows()) {
                    if (reply.isUndescribed) {
                        reply.statement.describeResult(out, reply.formats);
                    }
                    if (rows.isEmpty()) {
                        writeDataRows(reply, session.settings().timeZone(), out);
                    } else {
                        output.appendMessages(
                                rows.get(index).array(), rows.get(index).size());
                        out = output.writer();
                    }
                }
                long rowCount = reply.outcome.countRows();
                reply.statement.parsed().getCounters(session).addRows(rowCount);
                CommandTags.writeCompletion(out, reply.command, rowCount);
                int endOffset = index + 1 < replies.size() ? replies.get(index + 1).outputOffset : deferred.size();
                out.writeBytes(deferred.array(), reply.outputOffset, endOffset - reply.outputOffset);
            }
        } finally {
            while (!undoActions.isEmpty() && undoActions.getLast().replyIndex >= index) {
                undoActions.removeLast().action.run();
            }
            output.releaseDeferred(deferred);
            undoActions.clear();
            replies.clear();
            session.connection().memory().release(reservedBytes);
            reservedBytes = 0;
            lacksMemory = false;
            hasWidePadding = false;
        }
    }
}
