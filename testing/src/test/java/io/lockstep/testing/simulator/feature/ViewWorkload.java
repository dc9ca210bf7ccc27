package io.lockstep.testing.simulator.feature;

import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Compares top-k views, and views with wide group, join and index keys, with their table at one cut. */
final class ViewWorkload extends Workload {
    private final DocumentTable table = new DocumentTable(context, "ranked");
    private final int limit = random.nextInt(1, 6);
    private final int offset = random.nextInt(3);

    ViewWorkload(WorkloadContext context) {
        super(context);
    }

    @Override
    List<String> listSchemaStatements() {
        return table.listSchemaStatements(
                "CREATE MATERIALIZED VIEW ranked_top AS SELECT * FROM ranked ORDER BY score DESC, document, section LIMIT %d OFFSET %d"
                        .formatted(limit, offset),
                "CREATE MATERIALIZED VIEW ranked_groups AS SELECT category, count(*) AS row_count, max(payload) FROM ranked GROUP BY category",
                "CREATE MATERIALIZED VIEW ranked_join AS SELECT r.*, row_count FROM ranked r JOIN ranked_groups USING (category)");
    }

    @Override
    void startClients() {
        table.startWriters();
        context.startClients(1, this::compareViews);
        context.startClients(1, client -> {
            client.sleepUpTo(context.faults.getDuration().dividedBy(2));
            String view = simulation.drawElement(List.of("ranked_top", "ranked_groups", "ranked_join"));
            if (random.nextBoolean()) {
                client.executeSql("REFRESH MATERIALIZED VIEW " + view);
            } else {

                checks.checkEqual(
                        FeatureCheck.WIDE_VIEW,
                        "mismatches in " + view,
                        client.queryValue("SELECT lockstep.verify('" + view + "') ->> 'mismatch_count'"),
                        "0");
            }
        });
    }

    private void compareViews(BlockingClient client) {
        long[] minVersions = table.getAcknowledgedVersions();
        List<String> versionRows = client.executeSql(
                "SET lockstep.read_consistency = 'latest'", "BEGIN READ ONLY", "SELECT * FROM ranked_versions");
        checkViews(
                table.computeRows(table.checkVersions(FeatureCheck.SCAN, versionRows, minVersions)), client::queryRows);
    }

    @Override
    void checkFinalState() {
        List<String> versionRows = cluster.executeWithRetries("SELECT * FROM ranked_versions");
        checkViews(
                table.computeRows(table.checkVersions(FeatureCheck.SCAN, versionRows, table.getAcknowledgedVersions())),
                cluster::executeWithRetries);
    }

    private void checkViews(List<DocumentTable.Row> rows, Function<String, List<String>> query) {
        Map<String, List<String>> payloadsByCategory = rows.stream()
                .collect(Collectors.groupingBy(
                        DocumentTable.Row::category,
                        Collectors.mapping(DocumentTable.Row::payload, Collectors.toList())));
        Comparator<DocumentTable.Row> order = Comparator.comparingLong(DocumentTable.Row::score)
                .reversed()
                .thenComparingLong(DocumentTable.Row::document)
                .thenComparing(DocumentTable.Row::section);
        checkView(
                FeatureCheck.TOP_K_VIEW,
                "ranked_top",
                query,
                rows.stream().sorted(order).skip(offset).limit(limit).map(DocumentTable.Row::toString));

        checkView(
                FeatureCheck.WIDE_VIEW,
                "ranked_groups",
                query,
                payloadsByCategory.entrySet().stream()
                        .map(group -> group.getKey() + "," + group.getValue().size() + ","
                                + Collections.max(group.getValue())));
        checkView(
                FeatureCheck.WIDE_VIEW,
                "ranked_join",
                query,
                rows.stream()
                        .map(row -> row + ","
                                + payloadsByCategory.get(row.category()).size()));
    }

    private void checkView(
            FeatureCheck check, String view, Function<String, List<String>> query, Stream<String> expected) {
        checks.checkEqual(
                check,
                view,
                sortRows(query.apply("SELECT * FROM " + view)),
                expected.sorted().toList());
    }
}
