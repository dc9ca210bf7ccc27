package io.lockstep.gateway.transaction;

/**
 * The state of a session's transaction.
 *
 * <pre>
 * Idle        -> Implicit (now() is read), Block (BEGIN), Committing
 * Implicit    -> Block (BEGIN), Committing, Idle
 * Block       -> Failed (a statement fails), Committing, Idle
 * Failed      -> Block (ROLLBACK TO SAVEPOINT), Idle
 * Committing  -> Idle; after a failure Block or Implicit, which the session then aborts
 * </pre>
 */
sealed interface TransactionState {
    Idle IDLE = new Idle();

    /** Outside a block, before anything has needed the transaction's timestamp. */
    record Idle() implements TransactionState {}

    sealed interface Started extends TransactionState {
        /** Returns the value of {@code now()}. */
        long timestamp();
    }

    /** Outside a block. The transaction lasts until Sync. */
    record Implicit(long timestamp) implements Started {}

    record Block(long timestamp) implements Started {}

    /** A block that accepts only a rollback. */
    record Failed(long timestamp) implements Started {}

    record Committing(long timestamp, boolean isBlock) implements Started {}
}
