package io.lockstep.gateway.statement;

import io.lockstep.gateway.session.Session;
import io.lockstep.gateway.write.WriteOutcome;
import io.lockstep.pgwire.OutputBuffer;
import io.lockstep.runtime.codec.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * The replies of writes that are queued in the transaction. The messages that follow such a write are handled
 * speculatively and their output is held back. If the write fails, that output is discarded and their effects are
 * undone, so the client sees what it would have seen had each statement run at once.
 */
final class DeferredReplies {
    private static final int MAX_DEFERRED_BYTES = 1 << 20;

    private record Reply(int outputOffset, Portal portal, String command, WriteOutcome outcome) {}

    private record UndoAction(int replyIndex, Runnable action) {}

    private final Session session;
    private final OutputBuffer output;
    private final List<Reply> replies = new ArrayList<>();
    private final List<UndoAction> undoActions = new ArrayList<>();

    DeferredReplies(Session session) {
        this.session = session;
        this.output = session.connection().output();
    }

    boolean isEmpty() {
        return replies.isEmpty();
    }

    boolean isFull() {
        return !replies.isEmpty()
                && (output.deferredBytes() >= MAX_DEFERRED_BYTES
                        || session.transaction().isQueueFull());
    }

    void add(Portal portal, String command, WriteOutcome outcome) {
        replies.add(new Reply(output.defer(), portal, command, outcome));
    }

    void addUndoAction(Runnable action) {
        if (!replies.isEmpty()) {
            undoActions.add(new UndoAction(replies.size() - 1, action));
        }
    }

    /**
     * Writes the replies once {@code request}, a flush or commit, completes, and returns its outcome.
     *
     * @param isImplicitCommit whether a failure must also fail the last statement, which would otherwise look committed
     */
    CompletableFuture<Void> writeAfter(CompletableFuture<Void> request, boolean isImplicitCommit) {
        return replies.isEmpty()
                ? request
                : request.whenComplete(
                        (_, failure) -> writeReplies(replies.size() - (failure != null && isImplicitCommit ? 1 : 0)));
    }

    private void writeReplies(int maxReplyCount) {
        byte[] deferred = output.takeDeferred();
        ByteWriter out = output.writer();
        int index = 0;
        try {
            for (; index < maxReplyCount && replies.get(index).outcome.hasSucceeded(); index++) {
                Reply reply = replies.get(index);
                if (reply.portal.statement().returnsRows()) {
                    if (reply.portal.isUndescribed()) {
                        reply.portal.statement().describeResult(out, reply.portal.formats());
                    }
                    reply.outcome.decodeReturnedRows().forEach(row -> reply.portal.writeRow(session, row));
                }
                CommandTags.writeCompletion(out, reply.command, reply.outcome.countRows());
                int endOffset = index + 1 < replies.size() ? replies.get(index + 1).outputOffset : deferred.length;
                out.writeBytes(deferred, reply.outputOffset, endOffset - reply.outputOffset);
            }
        } finally {
            while (!undoActions.isEmpty() && undoActions.getLast().replyIndex >= index) {
                undoActions.removeLast().action.run();
            }
            undoActions.clear();
            replies.clear();
        }
    }
}
