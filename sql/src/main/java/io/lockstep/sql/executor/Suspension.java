package io.lockstep.sql.executor;

/** Unwinds the operators when their slice is used up or they wait for IO. */
@SuppressWarnings("serial") // Never serialized.
final class Suspension extends RuntimeException {
    Suspension() {
        super(null, null, false, false);
    }
}
