package io.lockstep.sql.function;

/** What the result of a function depends on, besides its arguments. */
public enum Volatility {
    /** Nothing. */
    IMMUTABLE,
    /** The transaction timestamp or the time zone. */
    STABLE,
    /** Randomness. */
    VOLATILE,
    /** The session or the catalog. */
    SESSION,
    /** The session, which the call also changes. */
    SESSION_VOLATILE
}
