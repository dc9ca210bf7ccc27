package io.lockstep.testing.differential;

/** The state in which a statement leaves its transaction on both servers. */
enum BlockState {
    OPEN,
    FAILED,
    /** The transaction has been rolled back. */
    ENDED;

    static BlockState afterStatement(boolean isSuccess) {
        return isSuccess ? OPEN : FAILED;
    }
}
