package io.lockstep.testing.differential;

/**
 * One DDL statement, and the schema that results if it succeeds.
 *
 * @param postgresSql its equivalent on PostgreSQL, where views are plain views and tables report their written rows
 */
record SchemaChange(String sql, String postgresSql, Kind kind, Schema result) {
    /** The classes of DDL that docs/sessions.md distinguishes in a transaction block. */
    enum Kind {
        REVERSIBLE,
        PROVISIONAL,
        IRREVERSIBLE,
        /** Creates a view or its index, for which PostgreSQL runs another command. */
        VIEW
    }

    SchemaChange(String sql, Kind kind, Schema result) {
        this(sql, sql, kind, result);
    }
}
