package io.lockstep.testing.differential;

/** The forms of statement whose comparisons are counted separately. */
enum StatementForm {
    INSERT_VALUES,
    INSERT_SELECT,
    INSERT_UNNEST,
    COPY,
    UPSERT,
    UPDATE,
    UPDATE_FROM,
    UPDATE_SUBQUERY,
    UPDATE_KEY,
    UPDATE_SHARD_KEY,
    DELETE,
    DELETE_USING,
    BATCH,
    PIPELINE,
    TABLE_READ,
    JOIN_READ,
    AGGREGATE_READ,
    PAGE_READ,
    TRANSACTION_CONTROL,
    SAVEPOINT_CONTROL,
    DDL,
    DDL_IN_BLOCK;

    /** Returns whether statements of this form change or return rows. */
    boolean hasRows() {
        return switch (this) {
            case TRANSACTION_CONTROL, SAVEPOINT_CONTROL, DDL, DDL_IN_BLOCK -> false;
            default -> true;
        };
    }
}
