package io.lockstep.cli.backup;

import static com.google.common.base.Preconditions.checkArgument;

import io.lockstep.cli.backup.Manifest.DataFile;
import io.lockstep.cli.transfer.Database;
import io.lockstep.cli.transfer.ParallelLoader;
import io.lockstep.cli.transfer.RowProgress;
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
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.stream.Stream;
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
        try (Database database = Database.connect(target.parseUrl(), 0)) {
            Catalog existing = database.fetchCatalog();
            Database.checkFeatureVersion(existing);
            Catalog catalog = CatalogRebinder.rebindCatalog(saved, ViewQueryValidator::validate);
            List<String> relationNames = Stream.concat(
                            existing.getRelations().stream(), existing.listDeclarations(Declaration.class).stream())
                    .filter(object -> !(object instanceof Declaration.Database))
                    .map(CatalogObject::name)
                    .toList();
            checkArgument(
                    relationNames.isEmpty(), "restore needs an empty cluster, but this one has %s", relationNames);
            SchemaRestorer schema = new SchemaRestorer(database, catalog);
            DataFileLoader loader = new DataFileLoader(directory, catalog, manifest.formatVersion());
            Set<String> unindexedTableNames = new HashSet<>();
            for (DataFile dataFile : manifest.dataFiles()) {
                if (loader.hasOversizedIndexEntries(dataFile)) {
                    unindexedTableNames.add(dataFile.table());
                }
            }
            schema.restoreTables(unindexedTableNames);
            try (RowProgress progress = new RowProgress("Restoring", manifest.countRows())) {
                ParallelLoader.loadAll(
                        target.parseUrl(),
                        connectionCount,
                        manifest.dataFiles().iterator(),
                        (connection, dataFile) -> progress.advance(loader.loadFile(connection, dataFile)));
            }
            List<String> warnings = new ArrayList<>(loader.reloadAmbiguousTables(database, manifest.dataFiles()));
            restoreSequences(database, catalog, manifest);
            schema.restoreDependents();
            if (manifest.readConsistency() != null) {
                boolean isLatest = ReadFreshness.parseConsistency(manifest.readConsistency());
                database.execute(
                        "ALTER SYSTEM SET read_consistency = '" + ReadFreshness.formatConsistency(isLatest) + "'");
            }
            warnings.addAll(schema.listWarnings());
            warnings.forEach(warning -> System.err.println("Warning: " + warning));
            long viewCount = schema.getRestoredCatalog().views().stream()
                    .filter(view -> view.bindingError() == null)
                    .count();
            System.out.println("Restored " + manifest.countRows() + " rows of "
                    + catalog.tables().size() + " tables and built " + viewCount + " views.");
            return 0;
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
