package io.lockstep.gateway.transaction;

import io.lockstep.protocol.shard.ShardTransaction;
import io.lockstep.runtime.async.LoopFuture;

/**
 * The DDL of a transaction. {@link #prepare} publishes it in a form that {@link #abort} can undo. It commits with {@link #commit}, or
 * with the rows after {@link #attachTo}. Once it may have, an abort completes the commit if it has.
 */
public interface SchemaParticipant extends Participant {
    /** Returns whether published changes are reverted unless they commit. Otherwise {@link #prepare} has committed them. */
    boolean needsConfirmation();

    /** Makes the prepared changes commit if and only if {@code transaction}, which is open, does. */
    LoopFuture<Void> attachTo(ShardTransaction transaction);

    /** Lets other sessions use the changes, after they and the rows have committed. Fails only with 08007, if the old users may still be in effect. */
    LoopFuture<Void> finishCommit();

    /** Returns whether an abort discards every row of {@code tableId}, which no other session can read until the commit. */
    boolean hidesRowsOf(int tableId);
}
