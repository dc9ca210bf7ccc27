package io.lockstep.gateway.write;

import io.lockstep.gateway.session.Session;
import io.lockstep.gateway.transaction.ShardCall;
import io.lockstep.runtime.async.LoopFuture;
import io.lockstep.storage.ByteKey;
import java.util.LinkedHashSet;
import java.util.Set;

/** Runs the {@linkplain PreparedWrite#ofPart parts of a write} to one table row by row, as one statement for its foreign keys. */
final class RowCalls {
    private final Session session;
    private final PreparedWrite insert;
    private final Set<ByteKey> openKeys = new LinkedHashSet<>();

    /** {@code insert} is the part that inserts rows. */
    RowCalls(Session session, PreparedWrite insert) {
        this.session = session;
        this.insert = insert;
    }

    LoopFuture<ShardCall> enqueueRow(PreparedWrite write, byte[] parameters) {
        return write.computeShardKey(session, parameters).thenCompose(key -> {
            // Only then can a later row be the parent of this one.
            boolean isPartial = write.referencesOwnTable();
            ShardCall call = write.createCall(parameters, isPartial);
            session.transaction().enqueue(key, call);
            if (isPartial) {
                openKeys.add(session.transaction().addKey(key));
            }
            return (session.coordinator().rows().isQueueFull() ? flushCalls() : LoopFuture.DONE).thenApply(_ -> call);
        });
    }

    /** Ends the statement, and completes once every call has its result. */
    LoopFuture<Void> finishStatement() {
        return flushCalls().thenCompose(_ -> {
            openKeys.forEach(key -> session.transaction()
                    .enqueue(key, insert.createRowsCall(new byte[0], new byte[0], /* isPartial= */ false)));
            return flushCalls();
        });
    }

    private LoopFuture<Void> flushCalls() {
        return session.coordinator().rows().flushChildren(insert.getRemoteParentIds());
    }
}
