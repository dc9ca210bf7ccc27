package io.lockstep.cli.backup;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import io.lockstep.cli.backup.Manifest.DataFile;
import io.lockstep.cli.transfer.Database;
import io.lockstep.cli.transfer.ParallelLoader;
import io.lockstep.cli.transfer.RowProgress;
import io.lockstep.client.UrlOption;
import io.lockstep.protocol.layout.ViewQueryValidator;
import io.lockstep.runtime.codec.Codec;
import io.lockstep.sql.analyzer.CatalogRebinder;
import io.lockstep.sql.catalog.Catalog;
import io.lockstep.sql.catalog.CatalogObject;
import io.lockstep.sql.catalog.InvalidDefinition;
import io.lockstep.sql.catalog.Sequence;
import io.lockstep.sql.catalog.Table;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.Base64;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.zip.GZIPInputStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/**
 * {@code lockstep restore}. Foreign keys and views are added after the rows, so files load in any order and each view
 * is built once. The foreign keys need no validation, because a cut contains every row that its rows reference.
 * Checks are added last too, because a row that an earlier release accepted must not be lost to a corrected function.
 */
@Command(name = "restore", description = "Load a backup into an empty cluster of any size and shard count.")
@SuppressWarnings("NullAway.Init") // picocli sets the required fields.
public final class RestoreCommand implements Callable<Integer> {
    @Mixin
    UrlOption target;

    @Parameters(paramLabel = "DIR", description = "A directory written by `lockstep backup`.")
    Path directory;

    @Option(names = "--jobs", description = "Number of connections.")
    int connectionCount = 4;

    @Override
    public Integer call() throws IOException, SQLException, InterruptedException, ExecutionException {
        Manifest manifest = Manifest.read(directory);
        Catalog saved = Codec.of(Catalog.class).decode(manifest.catalog().readVerified(directory));
        for (DataFile dataFile : manifest.dataFiles()) {
            dataFile.file().readVerified(directory);
        }
        Catalog catalog;
        try (Database database = Database.connect(target.parseUrl(), 0)) {
            Catalog existing = database.fetchCatalog();
            catalog = CatalogRebinder.rebindCatalog(saved, existing.featureVersion(), ViewQueryValidator::validate);
            List<String> relationNames =
                    existing.getRelations().stream().map(CatalogObject::name).toList();
            checkArgument(
                    relationNames.isEmpty(), "restore needs an empty cluster, but this one has %s", relationNames);
            restoreCatalog(database, removeDependents(catalog));
            try (RowProgress progress = new RowProgress("Restoring", manifest.countRows())) {
                ParallelLoader.loadAll(
                        target.parseUrl(),
                        connectionCount,
                        manifest.dataFiles().iterator(),
                        (connection, dataFile) -> progress.advance(copyRows(connection, catalog, dataFile)));
            }
            restoreSequences(database, catalog, manifest);
            restoreCatalog(database, catalog);
        }
        InvalidDefinition.listAll(catalog)
                .forEach(definition -> System.err.println("Warning: " + definition.message()));
        System.out.println("Restored " + manifest.countRows() + " rows of "
                + catalog.tables().size() + " tables and built "
                + catalog.views().size() + " views.");
        return 0;
    }

    private static Catalog removeDependents(Catalog catalog) {
        List<Table> tables = catalog.tables().stream()
                .map(table -> new Table(
                        table.id(),
                        table.storageId(),
                        table.revision(),
                        table.name(),
                        table.columns(),
                        table.primaryKeyName(),
                        table.primaryKey(),
                        List.of(),
                        List.of(),
                        table.localIndexes()))
                .toList();
        return new Catalog(new Catalog.Contents(
                catalog.version(),
                catalog.nextId(),
                tables,
                List.of(),
                List.of(),
                List.copyOf(catalog.sequences()),
                catalog.users(),
                List.of(),
                catalog.featureVersion()));
    }

    private static void restoreCatalog(Database database, Catalog catalog) throws SQLException {
        database.execute("ALTER SYSTEM SET restore_catalog = '"
                + Base64.getEncoder().encodeToString(Codec.of(Catalog.class).encode(catalog)) + "'");
    }

    private long copyRows(Database database, Catalog catalog, DataFile dataFile) throws IOException, SQLException {
        Table table = requireNonNull(catalog.findTable(dataFile.table()));
        try (InputStream rows =
                new GZIPInputStream(new ByteArrayInputStream(dataFile.file().readVerified(directory)), 1 << 16)) {
            long rowCount = database.getCopyManager()
                    .copyIn("COPY " + Database.formatTarget(table, table.getVisibleColumns()) + " FROM STDIN", rows);
            checkState(rowCount == dataFile.rowCount(), "loaded %s rows from %s", rowCount, dataFile);
            return rowCount;
        }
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
