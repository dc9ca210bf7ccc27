package io.lockstep.gateway.transaction;

import io.lockstep.protocol.shard.ShardTransaction;
import io.lockstep.runtime.async.LoopFuture;
import java.util.function.Supplier;

/**
 * The DDL of a transaction. {@link #prepare} publishes it in a form that {@link #abort} can undo. It commits with {@link #commit}, or
 * with the rows after {@link #attachTo}. Once it may have, an abort completes the commit if it has.
 */
public interface SchemaParticipant extends Participant {
    /** Returns whether published changes are reverted unless they commit. Otherwise {@link #prepare} has committed them. */
    boolean needsConfirmation();

    /** Returns whether the changes can commit in the log entry of the transaction's rows. */
    boolean canCommitInShard();

    /** Makes the prepared changes commit if and only if {@code transaction}, which is open, does. */
    LoopFuture<Void> attachTo(ShardTransaction transaction);

    /** Returns whether the prepared changes, which cannot commit in a shard, must commit before the transaction's rows. */
    boolean commitsBeforeRows();

    /**
     * Returns whether the flushed rows may need the published changes, while the unpublished ones need the rows. In that order, a
     * failure between any two parts loses nothing.
     */
    boolean commitsAroundRows();

    /** Replaces {@link #prepare}. Commits the published changes, prepares the others, and runs {@code remainingCommit}. */
    LoopFuture<Void> commitAroundRows(Supplier<LoopFuture<Void>> remainingCommit);

    /** Lets other sessions use the changes, after they and the rows have committed. Fails only with 08007, if the old users may still be in effect. */
    LoopFuture<Void> finishCommit();

    /** Returns whether the transaction's rows must not commit early while the schema changes can still be aborted. */
    boolean mustCommitWithRows();

    /** Returns whether an abort may discard the only copy of data whose original the transaction's writes remove. */
    boolean hasMovedData();

    /** Like {@link #hasMovedData}, for the last write alone, and also if the client may have read the data elsewhere. */
    boolean mayLastWriteMoveData();

    boolean changesUsers();

    /** Returns whether an abort would restore a dropped table, view, index or sequence. */
    boolean dropsRelations();

    /** Returns whether an abort would restore dropped or truncated rows or columns. */
    boolean discardsData();
}
