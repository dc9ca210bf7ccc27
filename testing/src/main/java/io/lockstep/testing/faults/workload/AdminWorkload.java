package io.lockstep.testing.faults.workload;

import io.lockstep.testing.faults.history.AdminStatement.Kind;
import io.lockstep.testing.faults.history.Call;
import io.lockstep.testing.faults.history.Query;
import io.lockstep.testing.faults.history.Write;
import java.time.Duration;
import java.util.Random;

/** One client that rebuilds views and changes the schema, or changes the cluster's membership, partitioning or read consistency. */
final class AdminWorkload {
    private static final Duration SOCKET_TIMEOUT = Duration.ofSeconds(90);
    private static final long SCHEMA_CHANGE_INTERVAL_MILLIS = 1_000;
    private static final long CONSISTENCY_INTERVAL_MILLIS = 7_000;
    private static final long DRAIN_INTERVAL_MILLIS = 20_000;

    private final Recording recording;
    private final RecordingClient client;
    private final Random random;

    AdminWorkload(Recording recording, long seed) {
        this.recording = recording;
        client = new RecordingClient(recording, SOCKET_TIMEOUT);
        random = new Random(seed);
    }

    void runSchemaChanges() {
        try (client) {
            while (!recording.waitForAdminStop(SCHEMA_CHANGE_INTERVAL_MILLIS)) {
                client.selectRandomHost(random);
                client.listAuditMismatches();
                switch (random.nextInt(6)) {
                    case 0 -> replaceTemporaryView();
                    case 1 -> addAndDropColumn();
                    case 2 ->
                        buildView(
                                LedgerSchema.PAGES,
                                "CREATE OR REPLACE MATERIALIZED VIEW " + LedgerSchema.PAGES + " AS "
                                        + LedgerSchema.PAGE_QUERY);
                    default -> {
                        String viewName = LedgerSchema.VIEW_SCANS
                                .get(random.nextInt(LedgerSchema.VIEW_SCANS.size()))
                                .relation();
                        buildView(viewName, "REFRESH MATERIALIZED VIEW " + viewName);
                    }
                }
            }
        }
    }

    /** Assumes that node ids count from 0. */
    void runMembershipChanges() {
        try (client) {
            while (!recording.waitForAdminStop(DRAIN_INTERVAL_MILLIS)) {
                int nodeId = random.nextInt(recording.url().hosts().size());
                alterSystem("drain_node", nodeId);
                boolean isStopping = recording.waitForAdminStop(DRAIN_INTERVAL_MILLIS);
                while (!alterSystem("resume_node", nodeId).hasSucceeded() && !isStopping) {
                    isStopping = recording.waitForAdminStop(SCHEMA_CHANGE_INTERVAL_MILLIS);
                }
                if (!isStopping && random.nextBoolean()) {
                    alterSystem(
                            random.nextBoolean() ? "view_partitions" : "projector_partitions", 1 + random.nextInt(3));
                }
            }
        }
    }

    /** Tokens matter only under {@code session}, and commits wait only under {@code latest}, so a recording needs both. */
    void runConsistencyChanges() {
        try (client) {
            for (boolean isLatest = false;
                    !recording.waitForAdminStop(CONSISTENCY_INTERVAL_MILLIS);
                    isLatest = !isLatest) {
                alterSystem("read_consistency", isLatest ? "'latest'" : "'session'");
                alterSystem("staleness_bound_ms", random.nextBoolean() ? 0 : 1 + random.nextInt(100));
            }
        }
    }

    private Call alterSystem(String setting, Object value) {
        client.selectRandomHost(random);
        return client.sendAdminStatement(Kind.ALTER_SYSTEM, "", "ALTER SYSTEM SET " + setting + " = " + value);
    }

    private void replaceTemporaryView() {
        String oldName = recording.getTemporaryView();
        if (!oldName.equals(LedgerSchema.PAGES)) {
            client.sendAdminStatement(Kind.DROP_VIEW, oldName, "DROP MATERIALIZED VIEW IF EXISTS " + oldName);
        }
        String viewName = Query.TEMPORARY_VIEW_PREFIX + recording.allocateId();
        recording.setTemporaryView(viewName);
        if (buildView(viewName, "CREATE MATERIALIZED VIEW " + viewName + " AS " + LedgerSchema.PAGE_QUERY)
                .hasSucceeded()) {
            buildView(viewName, "CREATE INDEX ON " + viewName + " (account_id, write_id)");
        }
    }

    private void addAndDropColumn() {
        String column = "extra_" + recording.allocateId();
        client.sendAdminStatement(
                Kind.ALTER_TABLE, "", "ALTER TABLE ledger_links ADD COLUMN " + column + " bigint DEFAULT 7");
        client.sendAdminStatement(Kind.ALTER_TABLE, "", "ALTER TABLE ledger_links DROP COLUMN IF EXISTS " + column);
    }

    /** Writes first, because a finished build must include its creator's earlier writes. */
    private Call buildView(String viewName, String sql) {
        client.sendWrite(Write.Mode.PIPELINED, 1, 1);
        return client.sendAdminStatement(Kind.BUILD_VIEW, viewName, sql);
    }
}
