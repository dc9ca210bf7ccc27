package io.lockstep.testing.simulator.feature;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Joiner;
import io.lockstep.runtime.codec.Codec;
import io.lockstep.sql.catalog.Catalog;
import io.lockstep.sql.catalog.Table;
import io.lockstep.storage.RowCodec;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Stream;

/** Sends the statements of {@code lockstep backup}. A backup must hold everything that was acknowledged before it began. */
final class BackupWorkload extends Workload {
    private final DocumentTable table = new DocumentTable(context, "saved");

    /** The id of the acknowledged row in each new table. The ids come from one sequence. */
    private final Map<String, Long> idsByTable = new TreeMap<>();

    private int nextTableNumber;

    BackupWorkload(WorkloadContext context) {
        super(context);
    }

    @Override
    List<String> listSchemaStatements() {
        return table.listSchemaStatements("CREATE SEQUENCE saved_ids");
    }

    @Override
    void startClients() {
        table.startWriters();
        context.startClients(1, client -> {
            String name = "saved_" + nextTableNumber++ + "_table";
            client.allowErrors("40001");
            client.executeSql("CREATE TABLE " + name + " (id bigint PRIMARY KEY)");
            idsByTable.put(
                    name,
                    Long.valueOf(
                            client.queryValue("INSERT INTO " + name + " VALUES (nextval('saved_ids')) RETURNING id")));
        });
        context.startClients(2, this::checkBackup);
    }

    private void checkBackup(BlockingClient client) {
        long[] minVersions = table.getAcknowledgedVersions();
        Map<String, Long> expectedIds = new TreeMap<>(idsByTable);
        // Provisional DDL of another session delays a backup, or fails one that has its cut.
        client.allowErrors("40001", "55P03");
        client.executeSql("BEGIN READ ONLY");
        String catalogHex = client.queryValue("SELECT definition FROM lockstep.catalog");
        Catalog catalog = Codec.of(Catalog.class).decode(decodeBytea(catalogHex));
        String snapshot = client.queryValue("SELECT snapshot FROM lockstep.snapshot");
        client.executeSql("COMMIT");
        Function<String, List<String>> copyTable =
                name -> exportTable(client, requireNonNull(catalog.findTable(name)), snapshot);
        List<String> missingTables = expectedIds.keySet().stream()
                .filter(name -> catalog.findTable(name) == null)
                .toList();
        checks.checkCondition(
                FeatureCheck.BACKUP, missingTables.isEmpty(), "the catalog lacks tables %s", missingTables);

        long[] versions = table.checkVersions(FeatureCheck.BACKUP, copyTable.apply("saved_versions"), minVersions);
        client.sleepUpTo(Duration.ofMillis(300L * context.faults.getTimeScale()));
        long[] rowVersions = table.checkSnapshot(FeatureCheck.BACKUP, copyTable.apply("saved"), minVersions);
        checks.checkEqual(
                FeatureCheck.BACKUP,
                "versions of the second table",
                Arrays.toString(rowVersions),
                Arrays.toString(versions));
        if (expectedIds.isEmpty()) {
            return;
        }
        Map.Entry<String, Long> highest = Collections.max(expectedIds.entrySet(), Map.Entry.comparingByValue());
        checks.checkEqual(
                FeatureCheck.BACKUP,
                highest.getKey(),
                copyTable.apply(highest.getKey()),
                List.of(highest.getValue().toString()));
        // A backup fails if one of its sequences is dropped meanwhile.
        client.allowErrors("42P01");
        List<String> sequences = client.queryRows(
                "SELECT sequence_name FROM lockstep.sequences WHERE last_value >= $1", highest.getValue());
        checks.checkCondition(
                FeatureCheck.BACKUP,
                sequences.contains("saved_ids"),
                "saved_ids would repeat value %s",
                highest.getValue());
    }

    private List<String> exportTable(BlockingClient client, Table saved, String snapshot) {
        int lastShardId = context.cluster.shardCount() - 1;
        return Stream.of("0 TO 0", "1 TO " + lastShardId)
                .flatMap(shards -> client
                        .executeSql("COPY (EXPORT %d SHARDS %s AT '%s') TO STDOUT (FORMAT csv)"
                                .formatted(saved.storageId(), shards, snapshot))
                        .stream())
                .map(line -> Joiner.on(',').useForNull("\\N").join(RowCodec.decode(decodeBytea(line))))
                .toList();
    }

    private static byte[] decodeBytea(String text) {
        return HexFormat.of().parseHex(text.substring("\\x".length()));
    }
}
