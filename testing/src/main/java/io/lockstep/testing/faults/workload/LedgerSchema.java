package io.lockstep.testing.faults.workload;

import io.lockstep.testing.faults.history.Query;
import io.lockstep.testing.faults.history.Query.Shape;
import java.util.List;

/**
 * The tables and views of the fault test. Entries are append-only and keyed by the account's version, so their final
 * state gives the order of all committed writes, including those with an unknown outcome and any that was applied twice.
 */
final class LedgerSchema {
    static final String ACCOUNTS = "ledger_accounts";
    static final String ENTRIES = "ledger_entries";
    static final String TOTALS = "ledger_totals";
    static final String PAGES = "ledger_pages";
    static final String SORTED_PAGES = "ledger_sorted_pages";
    static final Query GRAND_TOTAL = new Query(Shape.GRAND_TOTAL, "ledger_grand_total", Query.ALL_ACCOUNTS);

    static final List<Query> VIEW_SCANS = List.of(
            GRAND_TOTAL,
            new Query(Shape.TOTALS, TOTALS, Query.ALL_ACCOUNTS),
            new Query(Shape.OUTGOING_LINKS, PAGES, Query.ALL_ACCOUNTS),
            new Query(Shape.OUTGOING_LINKS, SORTED_PAGES, Query.ALL_ACCOUNTS));

    static final String PAGE_QUERY = """
            SELECT l.account_id, a.version AS account_version, l.version, l.write_id,
                   l.target_id, t.version AS target_version
            FROM ledger_links l
            JOIN ledger_accounts a ON a.account_id = l.account_id
            LEFT JOIN ledger_accounts t ON t.account_id = l.target_id""";

    static final List<String> DEFINITIONS = List.of(
            "CREATE TABLE ledger_accounts (account_id bigint PRIMARY KEY, version bigint NOT NULL)",
            """
            CREATE TABLE ledger_entries (account_id bigint, version bigint, write_id bigint NOT NULL,
                target_id bigint NOT NULL REFERENCES ledger_accounts, PRIMARY KEY (account_id, version))""",
            """
            CREATE TABLE ledger_links (account_id bigint, slot bigint, version bigint NOT NULL,
                write_id bigint NOT NULL, target_id bigint NOT NULL, PRIMARY KEY (account_id, slot))""",
            """
            CREATE MATERIALIZED VIEW ledger_totals AS
            SELECT account_id, count(*) AS entry_count, sum(write_id) AS write_id_sum, max(version) AS max_version
            FROM ledger_entries GROUP BY account_id""",
            "CREATE INDEX ON ledger_totals (account_id)",
            "CREATE MATERIALIZED VIEW ledger_grand_total AS SELECT sum(entry_count) AS entry_count FROM ledger_totals",
            "CREATE MATERIALIZED VIEW ledger_pages AS " + PAGE_QUERY,
            "CREATE INDEX ON ledger_pages (account_id, version)",
            "CREATE INDEX ON ledger_pages (target_id, write_id)",
            "CREATE MATERIALIZED VIEW ledger_sorted_pages AS " + PAGE_QUERY,
            "CREATE INDEX ON ledger_sorted_pages (account_id, target_version)");

    private LedgerSchema() {}

    /** Returns the statements of one write. The first returns the account's new version. */
    static List<String> formatWrite(long writeId, long accountId, long targetId) {
        String source =
                "version, %d, %d FROM ledger_accounts WHERE account_id = %d".formatted(writeId, targetId, accountId);
        return List.of(
                """
                INSERT INTO ledger_accounts (account_id, version) VALUES (%d, 1)
                ON CONFLICT (account_id) DO UPDATE SET version = ledger_accounts.version + 1
                RETURNING version""".formatted(accountId),
                "INSERT INTO ledger_entries (account_id, version, write_id, target_id) SELECT account_id, " + source,
                """
                INSERT INTO ledger_links (account_id, slot, version, write_id, target_id)
                SELECT account_id, version %% %d, %s
                ON CONFLICT (account_id, slot) DO UPDATE
                SET version = excluded.version, write_id = excluded.write_id, target_id = excluded.target_id""".formatted(Query.LINKS_PER_ACCOUNT, source));
    }
}
