package io.lockstep.cli.backup;

import io.lockstep.cli.backup.Manifest.DataFile;
import io.lockstep.cli.transfer.Database;
import io.lockstep.cli.transfer.RowProgress;
import io.lockstep.sql.catalog.Catalog;
import java.io.IOException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.atomic.AtomicBoolean;

/** Loads the rows of a backup over several connections, in files that can be repeated one by one. */
final class TableRestorer {
    private final Manifest manifest;
    private final DataFileLoader loader;
    private final RestoreProgress progress;
    private final RetryingWorkers workers;
    private final Set<String> reloadedTableNames = new ConcurrentSkipListSet<>();

    TableRestorer(Manifest manifest, DataFileLoader loader, RestoreProgress progress, RetryingWorkers workers) {
        this.manifest = manifest;
        this.loader = loader;
        this.progress = progress;
        this.workers = workers;
    }

    /** Loads {@code dataFiles} into the tables of the cluster's {@code catalog}, and returns the warnings. */
    List<String> loadFiles(List<DataFile> dataFiles, Catalog catalog, boolean isResumed)
            throws IOException, SQLException, InterruptedException {
        // The manifest lists the files by shard, so in its order all connections would write to one shard at a time.
        List<DataFile> shuffledFiles = new ArrayList<>(dataFiles);
        Collections.shuffle(shuffledFiles, new Random(0));
        try (RowProgress bar = new RowProgress(
                "Restoring", dataFiles.stream().mapToLong(DataFile::rowCount).sum())) {
            workers.runAll(shuffledFiles, (connection, dataFile) -> {
                AtomicBoolean isRepeated = new AtomicBoolean(isResumed);
                if (!connection.run(database -> tryLoadFile(database, catalog, dataFile, isRepeated.getAndSet(true)))) {
                    reloadedTableNames.add(dataFile.table());
                }
                bar.advance(dataFile.rowCount());
            });
        }
        Set<String> warnings = new ConcurrentSkipListSet<>();
        workers.runAll(
                List.copyOf(reloadedTableNames),
                (connection, tableName) ->
                        warnings.addAll(connection.run(database -> reloadTable(database, tableName))));
        return List.copyOf(warnings);
    }

    private boolean tryLoadFile(Database database, Catalog catalog, DataFile dataFile, boolean isRepeated)
            throws IOException, SQLException {
        boolean isLoaded = loader.tryLoadFile(database, dataFile, isRepeated);
        if (isLoaded) {
            progress.recordLoadedFile(database, catalog, dataFile);
        }
        return isLoaded;
    }

    private List<String> reloadTable(Database database, String tableName) throws IOException, SQLException {
        List<DataFile> dataFiles = manifest.dataFiles().stream()
                .filter(dataFile -> dataFile.table().equals(tableName))
                .toList();
        List<String> warnings = loader.reloadTable(database, dataFiles).stream().toList();
        Catalog catalog = database.fetchCatalog();
        for (DataFile dataFile : dataFiles) {
            progress.recordLoadedFile(database, catalog, dataFile);
        }
        return warnings;
    }
}
