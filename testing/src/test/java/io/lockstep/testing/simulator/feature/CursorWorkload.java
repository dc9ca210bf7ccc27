package io.lockstep.testing.simulator.feature;

import com.google.common.collect.Lists;
import io.lockstep.testing.simulator.FrontendMessages;
import io.lockstep.testing.simulator.FrontendMessages.Target;
import io.lockstep.testing.simulator.SqlClient.Response;
import io.lockstep.testing.simulator.SqlClient.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;

/** Reads a changing table slowly, through cursors, portals, pipelines and scans. Each must return one snapshot. */
final class CursorWorkload extends Workload {
    private static final String SCAN_SQL = "SELECT * FROM scanned";

    private final DocumentTable table = new DocumentTable(context, "scanned");

    CursorWorkload(WorkloadContext context) {
        super(context);
    }

    @Override
    List<String> listSchemaStatements() {
        return table.listSchemaStatements("CREATE MATERIALIZED VIEW scanned_view AS " + SCAN_SQL);
    }

    @Override
    void startClients() {
        table.startWriters();
        context.startClients(2, client -> {
            client.executeSql("SET lockstep.read_consistency = 'latest'");
            // A replica that restarts, or loses contact with the session's node, no longer keeps a scan's cut.
            client.allowTransientError("72000");
            long[] minVersions = table.getAcknowledgedVersions();
            String sql = SCAN_SQL
                    + simulation.drawElement(List.of("", "_view"))
                    + simulation.drawElement(List.of("", " ORDER BY document", " ORDER BY score, payload"));
            switch (random.nextInt(4)) {
                case 0 -> checkCursor(client, sql, minVersions);
                case 1 -> table.checkSnapshot(FeatureCheck.CURSOR, readPortal(client, sql), minVersions);
                case 2 -> checkPipelinedReads(client, minVersions);
                default -> checkScansAtOneCut(client, sql, minVersions);
            }
        });
    }

    private void checkCursor(BlockingClient client, String sql, long[] minVersions) {
        if (random.nextBoolean()) {
            client.executeSql("BEGIN", "DECLARE pages CURSOR FOR " + sql);
        } else {
            client.executeSql("BEGIN", "DECLARE pages CURSOR WITH HOLD FOR " + sql, "COMMIT");
        }
        long[] maxVersions = table.getAttemptedVersions();
        pause(client);
        List<String> rows = readPages(client, rowCount -> client.queryRows("FETCH " + rowCount + " FROM pages"));
        long[] versions = table.checkSnapshot(FeatureCheck.CURSOR, rows, minVersions);
        checks.checkCondition(
                FeatureCheck.CURSOR,
                DocumentTable.covers(maxVersions, versions),
                "the cursor of %s shows a write that began after DECLARE",
                sql);
        client.executeSql("CLOSE pages");
    }

    private List<String> readPortal(BlockingClient client, String sql) {
        client.executeSql("BEGIN");
        BlockingClient.requireSuccess(client.trySend(
                sql,
                new FrontendMessages()
                        .addParse("scan", sql)
                        .addDescribe(Target.STATEMENT, "scan")
                        .addFlush()
                        .addBind("pages", "scan")
                        .addDescribe(Target.PORTAL, "pages")
                        .addSync()));
        List<String> rows = readPages(
                client,
                rowCount -> BlockingClient.requireSuccess(client.trySend(
                                "Execute " + sql,
                                new FrontendMessages()
                                        .addExecute("pages", rowCount)
                                        .addSync()))
                        .results()
                        .getFirst());
        BlockingClient.requireSuccess(client.trySend(
                "Close",
                new FrontendMessages()
                        .addClose(Target.PORTAL, "pages")
                        .addClose(Target.STATEMENT, "scan")
                        .addSync()));
        return rows;
    }

    private List<String> readPages(BlockingClient client, Function<Integer, List<String>> fetchPage) {
        List<String> rows = new ArrayList<>();
        for (int requestedCount = 0; rows.size() == requestedCount; ) {
            int pageSize = random.nextInt(1, 4 + 2 * requestedCount);
            requestedCount += pageSize;
            rows.addAll(fetchPage.apply(pageSize));
            pause(client);
        }
        return rows;
    }

    /** The gateway may start the later reads of a pipeline early, but each must answer its own key, and none may go backward. */
    private void checkPipelinedReads(BlockingClient client, long[] minVersions) {
        client.executeSql("SELECT * FROM scanned_versions", "SET lockstep.read_consistency = 'session'");
        List<Integer> documents =
                random.ints(6, 0, DocumentTable.DOCUMENT_COUNT).boxed().toList();
        Response response = client.tryExecute(Lists.transform(
                documents,
                document -> new Statement(
                        "SELECT document, version, score FROM scanned_view WHERE document = $1", document)));
        for (int i = 0; i < response.results().size(); i++) {
            List<String> rows = sortRows(response.results().get(i));
            int document = documents.get(i);
            minVersions[document] =
                    Math.max(minVersions[document], rows.isEmpty() ? 0 : parseColumn(rows.getFirst(), 1));
            checks.checkEqual(
                    FeatureCheck.PIPELINED_READ,
                    client,
                    rows,
                    table.computeRows(document, minVersions[document])
                            .map(row -> document + "," + row.version() + "," + row.score())
                            .sorted()
                            .toList());
        }
    }

    private void checkScansAtOneCut(BlockingClient client, String sql, long[] minVersions) {
        client.connection().pauseReading(Duration.ofMillis(random.nextInt(100)));
        List<DocumentTable.Row> rows = table.computeRows(
                table.checkSnapshot(FeatureCheck.SCAN, client.executeSql("BEGIN READ ONLY", sql), minVersions));
        int document = random.nextInt(DocumentTable.DOCUMENT_COUNT);
        pause(client);
        checkScoreSum(client, "scanned WHERE score > 5", rows.stream().filter(row -> row.score() > 5));
        checkScoreSum(
                client,
                "scanned WHERE document = " + document,
                rows.stream().filter(row -> row.document() == document));
        checkScoreSum(
                client,
                "scanned_versions v JOIN scanned USING (document, version) WHERE v.version % 2 = 0",
                rows.stream().filter(row -> row.version() % 2 == 0));
        client.executeSql("COMMIT");
        List<String> joined = client.queryRows(
                "SELECT s.version - v.version FROM scanned_versions v JOIN scanned s USING (document) WHERE v.document = $1",
                document);
        checks.checkCondition(
                FeatureCheck.SCAN,
                joined.stream().allMatch("0"::equals) && (minVersions[document] == 0 || !joined.isEmpty()),
                "a keyed join has version differences %s",
                joined);
    }

    private void checkScoreSum(BlockingClient client, String source, Stream<DocumentTable.Row> expected) {
        checks.checkEqual(
                FeatureCheck.SCAN,
                client,
                Long.parseLong(client.queryValue("SELECT coalesce(sum(score), 0) FROM " + source)),
                expected.mapToLong(DocumentTable.Row::score).sum());
    }

    private void pause(BlockingClient client) {
        client.sleepUpTo(
                Duration.ofMillis((simulation.drawBoolean(0.03) ? 2000L : 50L) * context.faults.getTimeScale()));
    }
}
