package io.lockstep.cli.backup;

import static com.google.common.base.Preconditions.checkArgument;

import io.lockstep.cli.backup.Manifest.DataFile;
import io.lockstep.cli.transfer.Database;
import io.lockstep.client.DatabaseUrl;
import io.lockstep.client.UrlOption;
import io.lockstep.protocol.cluster.ReadFreshness;
import io.lockstep.protocol.layout.ViewQueryValidator;
import io.lockstep.runtime.codec.Codec;
import io.lockstep.sql.analyzer.CatalogRebinder;
import io.lockstep.sql.catalog.Catalog;
import io.lockstep.sql.catalog.CatalogObject;
import io.lockstep.sql.catalog.Declaration;
import io.lockstep.sql.catalog.Sequence;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/**
 * {@code lockstep restore}. Foreign keys and views are added after the rows, so files load in any order and each view
 * is built once. The foreign keys need no validation, because a cut contains every row that its rows reference.
 * Checks are added last too, because a row that an earlier release accepted must not be lost to a corrected function.
 */
@Command(
        name = "restore",
        description = "Load a backup into an empty cluster of any size and shard count, or continue doing so.")
@SuppressWarnings("NullAway.Init") // picocli sets the required fields.
public final class RestoreCommand implements Callable<Integer> {
    private static final int CONNECTIONS_PER_HOST = 4;

    /** A file belongs to one shard, which takes one batch of a connection at a time. Each connection holds a file in memory. */
    private static final int MAX_DEFAULT_CONNECTIONS =
            Math.clamp(Runtime.getRuntime().maxMemory() / (64 << 20), 16, 64);

    @Mixin
    UrlOption target;

    @Parameters(paramLabel = "DIR", description = "A directory written by `lockstep backup`.")
    Path directory;

    @Option(
            names = "--jobs",
            description = "Number of connections. Default: 4 for each host of the URL, at most 16 to 64, by memory.")
    @Nullable
    Integer connectionCount;

    @Override
    public Integer call() throws IOException, SQLException, InterruptedException {
        DatabaseUrl url = target.parseUrl();
        var workers = new RetryingWorkers(
                url,
                connectionCount != null
                        ? connectionCount
                        : Math.min(CONNECTIONS_PER_HOST * url.hosts().size(), MAX_DEFAULT_CONNECTIONS));
        Manifest manifest = Manifest.read(directory);
        Catalog saved = Codec.of(Catalog.class).decode(manifest.catalog().readVerified(directory));
        workers.runAll(manifest.dataFiles(), (_, dataFile) -> dataFile.file().readVerified(directory));
        RestoreProgress progress = new RestoreProgress(manifest);
        Catalog catalog;
        DataFileLoader loader;
        Catalog created;
        boolean isResumed;
        List<DataFile> unloadedFiles;
        try (Database database = Database.connect(url, 0)) {
            Catalog existing = database.fetchCatalog();
            Database.checkFeatureVersion(existing);
            catalog = CatalogRebinder.rebindCatalog(saved, ViewQueryValidator::validate);
            loader = new DataFileLoader(directory, catalog, manifest.formatVersion());
            isResumed = existing.findTable(progress.getTableName()) != null;
            SchemaRestorer schema = new SchemaRestorer(database, catalog);
            if (!isResumed) {
                checkIsEmpty(existing);
                schema.reserveIds();
                progress.createTable(database, existing);
            }
            if (!isResumed || catalog.tables().stream().anyMatch(table -> existing.findRelation(table.id()) == null)) {
                schema.restoreTables(findUnindexedTables(manifest, loader, workers));
            }
            created = database.fetchCatalog();
            unloadedFiles = progress.listUnloadedFiles(database, created);
        }
        if (isResumed) {
            System.out.printf(
                    Locale.ROOT,
                    "Continuing an interrupted restore: %d of %d files remain.%n",
                    unloadedFiles.size(),
                    manifest.dataFiles().size());
        }
        List<String> warnings =
                new TableRestorer(manifest, loader, progress, workers).loadFiles(unloadedFiles, created, isResumed);
        finishRestore(url, catalog, manifest, progress, warnings);
        return 0;
    }

    private static void checkIsEmpty(Catalog existing) {
        List<String> relationNames = Stream.concat(
                        existing.getRelations().stream(), existing.listDeclarations(Declaration.class).stream())
                .filter(object -> !(object instanceof Declaration.Database))
                .map(CatalogObject::name)
                .filter(name -> !RestoreProgress.isOwnName(name))
                .toList();
        checkArgument(relationNames.isEmpty(), "restore needs an empty cluster, but this one has %s", relationNames);
    }

    private static Set<String> findUnindexedTables(Manifest manifest, DataFileLoader loader, RetryingWorkers workers)
            throws IOException, SQLException, InterruptedException {
        Set<String> tableNames = ConcurrentHashMap.newKeySet();
        workers.runAll(manifest.dataFiles(), (_, dataFile) -> {
            if (loader.hasOversizedIndexEntries(dataFile)) {
                tableNames.add(dataFile.table());
            }
        });
        return tableNames;
    }

    /** Opens a new connection, because a node may have failed during the load. */
    private static void finishRestore(
            DatabaseUrl url, Catalog catalog, Manifest manifest, RestoreProgress progress, List<String> loadWarnings)
            throws SQLException {
        loadWarnings.forEach(RestoreCommand::printWarning);
        try (Database database = Database.connect(url, 0)) {
            SchemaRestorer schema = new SchemaRestorer(database, catalog);
            restoreSequences(database, catalog, manifest);
            schema.restoreDependents();
            if (manifest.readConsistency() != null) {
                boolean isLatest = ReadFreshness.parseConsistency(manifest.readConsistency());
                database.execute(
                        "ALTER SYSTEM SET read_consistency = '" + ReadFreshness.formatConsistency(isLatest) + "'");
            }
            schema.listWarnings().forEach(RestoreCommand::printWarning);
            progress.dropTable(database);
            long viewCount = schema.getRestoredCatalog().views().stream()
                    .filter(view -> view.bindingError() == null)
                    .count();
            System.out.println("Restored " + manifest.countRows() + " rows of "
                    + catalog.tables().size() + " tables and built " + viewCount + " views.");
        }
    }

    private static void printWarning(String warning) {
        System.err.println("Warning: " + warning);
    }

    private static void restoreSequences(Database database, Catalog catalog, Manifest manifest) throws SQLException {
        try (PreparedStatement setValue = database.connection().prepareStatement("SELECT setval(?::regclass, ?)")) {
            for (Sequence sequence : catalog.sequences()) {
                Long value = manifest.sequenceValues().get(sequence.name());
                if (value != null) {
                    setValue.setString(1, Database.qualifyName(sequence.name()));
                    // The value of an exhausted sequence is its bound, which setval may refuse.
                    setValue.setLong(2, sequence.roundToGeneratedValue(value));
                    setValue.execute();
                }
            }
        }
    }
}
