package io.lockstep.sql.function;

/** Where a conversion is requested. Each context allows the conversions of the earlier ones. */
public enum CastContext {
    IMPLICIT,
    ASSIGNMENT,
    EXPLICIT
}
