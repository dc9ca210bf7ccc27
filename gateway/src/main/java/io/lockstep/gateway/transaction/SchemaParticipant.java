package io.lockstep.gateway.transaction;

/** The DDL of a transaction. {@link #prepare} publishes it in a form that {@link #abort} can undo. */
public interface SchemaParticipant extends Participant {
    /** Returns whether published changes are reverted unless {@link #commit} succeeds. Otherwise that cannot fail. */
    boolean needsConfirmation();

    /** Returns whether the prepared changes must commit before the transaction's rows. */
    boolean commitsBeforeRows();

    /** Throws if the transaction's rows must not commit while the schema changes can still be aborted. */
    void checkEarlyCommitAllowed();
}
