package io.lockstep.testing.faults.history;

/** A {@code SELECT} of the rows of {@code relation} for {@code accountId}, which may be {@link #ALL_ACCOUNTS}. */
public record Query(Shape shape, String relation, long accountId) {
    public static final long ALL_ACCOUNTS = 0;

    /** How many of an account's latest entries have a link. */
    public static final int LINKS_PER_ACCOUNT = 4;

    /** Starts the name of each view that is created and dropped during the run. */
    public static final String TEMPORARY_VIEW_PREFIX = "ledger_temporary_";

    private static final String LINK_COLUMNS =
            "account_id, account_version, version, write_id, target_id, target_version";

    /** The filter and the columns. Except in {@link #GRAND_TOTAL}, a row starts with an account and its version. */
    public enum Shape {
        ACCOUNT("account_id", "account_id, version"),
        ENTRIES("account_id", "account_id, version, write_id, target_id, lockstep.shard_of(account_id)"),
        TOTALS("account_id", "account_id, entry_count, write_id_sum, max_version"),
        OUTGOING_LINKS("account_id", LINK_COLUMNS),
        INCOMING_LINKS("target_id", LINK_COLUMNS),
        GRAND_TOTAL("", "entry_count");

        private final String filterColumn;
        private final String columns;

        Shape(String filterColumn, String columns) {
            this.filterColumn = filterColumn;
            this.columns = columns;
        }
    }

    public boolean hasFilter() {
        return accountId != ALL_ACCOUNTS;
    }

    public boolean readsView() {
        return shape != Shape.ACCOUNT && shape != Shape.ENTRIES;
    }

    public boolean readsTemporaryView() {
        return relation.startsWith(TEMPORARY_VIEW_PREFIX);
    }

    public boolean readsLinks() {
        return shape == Shape.OUTGOING_LINKS || shape == Shape.INCOMING_LINKS;
    }

    public String toSql() {
        return "SELECT " + shape.columns + " FROM " + relation
                + (hasFilter() ? " WHERE " + shape.filterColumn + " = ?" : "");
    }
}
