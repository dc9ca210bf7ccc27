package io.lockstep.testing.simulator.feature;

import com.google.common.collect.Lists;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * A table for workloads that read snapshots. Each transaction replaces all rows of one document with its next version, and
 * the rows are a function of document and version. So a snapshot shows by itself whether it holds whole transactions.
 */
final class DocumentTable {
    static final int DOCUMENT_COUNT = 4;

    private static final int CATEGORY_COUNT = 3;

    final String name;

    private final WorkloadContext context;
    private final RandomGenerator random;
    private final int maxRowCount;
    private final long[] acknowledgedVersions = new long[DOCUMENT_COUNT];
    private final long[] attemptedVersions = new long[DOCUMENT_COUNT];

    record Row(long document, long version, long score, String section, String category, String payload) {
        @Override
        public String toString() {
            return document + "," + version + "," + score + "," + section + "," + category + "," + payload;
        }
    }

    DocumentTable(WorkloadContext context, String name) {
        this.context = context;
        this.name = name;
        random = context.cluster.simulation().random();
        maxRowCount = Math.min(
                context.sizes.getMaxRowCount(), context.cluster.simulation().drawElement(List.of(3, 8, 40)));
    }

    List<String> listSchemaStatements(String... viewStatements) {
        return Stream.concat(
                        Stream.of(
                                "CREATE TABLE " + name + "_versions (document bigint PRIMARY KEY, version bigint)",
                                "CREATE TABLE " + name
                                        + " (document bigint, version bigint, score bigint, section text, category text, payload text, PRIMARY KEY (document, section))"),
                        Arrays.stream(viewStatements))
                .toList();
    }

    void startWriters() {
        context.startClients(2, client -> {
            for (int i = 0; i < 2 && context.tryReserveWrite((long) maxRowCount * context.sizes.getRowLength()); i++) {
                writeNextVersion(client);
            }
        });
    }

    /** Returns the versions that a {@code 'latest'} read which starts now must include. Version 0 has no rows. */
    long[] getAcknowledgedVersions() {
        return acknowledgedVersions.clone();
    }

    /** Returns the newest versions that a read which has already chosen its cut can include. */
    long[] getAttemptedVersions() {
        return attemptedVersions.clone();
    }

    List<Row> computeRows(long[] versions) {
        return IntStream.range(0, DOCUMENT_COUNT)
                .boxed()
                .flatMap(document -> computeRows(document, versions[document]))
                .toList();
    }

    /** Checks that {@code rows}, in any order, are all rows of the table at some versions, and returns those. */
    long[] checkSnapshot(FeatureCheck check, Collection<String> rows, long[] minVersions) {
        long[] versions = checkVersions(check, rows, minVersions);
        context.checks.checkEqual(
                check,
                "the rows of " + name,
                Workload.sortRows(rows),
                Workload.sortRows(Lists.transform(computeRows(versions), Row::toString)));
        return versions;
    }

    /** Returns the versions of {@code rows}, which start with a document and its version, and checks their bounds. */
    long[] checkVersions(FeatureCheck check, Collection<String> rows, long[] minVersions) {
        long[] versions = new long[DOCUMENT_COUNT];
        rows.forEach(row -> versions[(int) Workload.parseColumn(row, 0)] = Workload.parseColumn(row, 1));
        context.checks.checkCondition(
                check,
                covers(versions, minVersions) && covers(attemptedVersions, versions),
                "%s has versions %s, expected %s to %s",
                name,
                Arrays.toString(versions),
                Arrays.toString(minVersions),
                Arrays.toString(attemptedVersions));
        return versions;
    }

    static boolean covers(long[] versions, long[] otherVersions) {
        return IntStream.range(0, DOCUMENT_COUNT).allMatch(document -> versions[document] >= otherVersions[document]);
    }

    private void writeNextVersion(BlockingClient client) {
        int document = random.nextInt(DOCUMENT_COUNT);
        long version = Long.parseLong(client.executeSql(
                        "BEGIN",
                        "INSERT INTO %s_versions AS old VALUES (%d, 1) ON CONFLICT (document) DO UPDATE SET version = old.version + 1 RETURNING version"
                                .formatted(name, document))
                .getFirst());
        String values = computeRows(document, version)
                .map(row -> "(%d, %d, %d, %s, %s, %s)"
                        .formatted(
                                document,
                                version,
                                row.score,
                                formatText(row.section),
                                formatText(row.category),
                                formatText(row.payload)))
                .collect(Collectors.joining(", "));
        attemptedVersions[document] = Math.max(attemptedVersions[document], version);
        client.executeSql(
                "DELETE FROM " + name + " WHERE document = " + document,
                "INSERT INTO " + name + " VALUES " + values,
                "COMMIT");
        acknowledgedVersions[document] = Math.max(acknowledgedVersions[document], version);
    }

    Stream<Row> computeRows(long document, long version) {
        DataSizes sizes = context.sizes;
        long rowCount = version == 0 ? 0 : 1 + (document + 7 * version) % maxRowCount;
        return LongStream.range(0, rowCount)
                .mapToObj(index -> new Row(
                        document,
                        version,
                        (31 * version + 17 * index + 5 * document) % 23,
                        padNumber(index, sizes.keyLength()),
                        padNumber((document + version + index) % CATEGORY_COUNT, sizes.groupLength()),
                        padNumber(version, sizes.payloadLength())));
    }

    /** Values differ only at their end, so that a comparison of prefixes cannot tell them apart. */
    private static String padNumber(long number, int paddingLength) {
        return "x".repeat(paddingLength) + number;
    }

    private static String formatText(String text) {
        int paddingLength = text.lastIndexOf('x') + 1;
        return "repeat('x', " + paddingLength + ") || '" + text.substring(paddingLength) + "'";
    }
}
