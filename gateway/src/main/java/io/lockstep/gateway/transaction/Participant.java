package io.lockstep.gateway.transaction;

import io.lockstep.runtime.async.LoopFuture;

/** One part of a transaction's changes, whose end the {@link TransactionCoordinator} decides. */
public interface Participant {
    /** Returns whether the current transaction has anything to commit or abort here. */
    boolean isActive();

    /** Does everything that could fail, so that only an outage can fail {@link #commit}. It can still be aborted. */
    LoopFuture<Void> prepare();

    LoopFuture<Void> commit();

    /** Undoes what has not committed. Never fails. */
    LoopFuture<Void> abort();
}
