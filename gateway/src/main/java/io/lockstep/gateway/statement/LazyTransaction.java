package io.lockstep.gateway.statement;

import io.lockstep.gateway.session.Transaction;

/**
 * Tracks whether the current request has used the session's {@link Transaction}. Page reads do not, unless they share a cut, so a request that has only
 * those neither starts nor commits one.
 */
final class LazyTransaction {
    private enum State {
        IDLE,
        PAGES_READ,
        STARTED
    }

    private final Transaction transaction;
    private State state = State.IDLE;

    LazyTransaction(Transaction transaction) {
        this.transaction = transaction;
    }

    boolean isIdle() {
        return state == State.IDLE;
    }

    boolean isStarted() {
        return state == State.STARTED;
    }

    boolean hasAccessedRows() {
        return state == State.PAGES_READ || transaction.hasAccessedRows();
    }

    void recordPageRead() {
        if (transaction.isolation().needsImplicitCut()) {
            start();
        }
        if (state == State.STARTED) {
            transaction.isolation().recordReadWithoutLock();
        } else {
            state = State.PAGES_READ;
        }
    }

    /** Must precede anything that may change the transaction. Earlier page reads become part of it. */
    void start() {
        if (state == State.PAGES_READ) {
            transaction.isolation().recordReadWithoutLock();
        }
        state = State.STARTED;
    }

    /** Records the end of a request, at which only a transaction block stays open. */
    void finishRequest(boolean isInBlock) {
        state = isInBlock ? State.STARTED : State.IDLE;
    }
}
