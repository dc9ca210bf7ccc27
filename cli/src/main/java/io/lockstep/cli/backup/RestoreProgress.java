package io.lockstep.cli.backup;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.hash.Hashing;
import io.lockstep.cli.backup.Manifest.DataFile;
import io.lockstep.cli.transfer.Database;
import io.lockstep.sql.catalog.Catalog;
import io.lockstep.sql.catalog.Table;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * The table in which an unfinished restore lists the files that it has loaded. Keeping that in the cluster lets any machine
 * continue, and proves that the cluster holds nothing but a part of this backup.
 */
final class RestoreProgress {
    private static final int NAME_HASH_LENGTH = 16;
    private static final String NAME_PREFIX = "lockstep_restore_";

    private final Manifest manifest;
    private final String tableName;

    RestoreProgress(Manifest manifest) {
        this.manifest = manifest;
        String identity = manifest.createdAt() + manifest.catalog() + manifest.dataFiles();
        tableName = NAME_PREFIX
                + Hashing.sha256().hashString(identity, UTF_8).toString().substring(0, NAME_HASH_LENGTH);
    }

    /** Returns whether {@code name} is that of the table of any restore, or of its primary key. */
    static boolean isOwnName(String name) {
        return name.matches(NAME_PREFIX + "\\p{XDigit}{" + NAME_HASH_LENGTH + "}(_pkey)?");
    }

    String getTableName() {
        return tableName;
    }

    /** Replaces the tables of {@code emptyCatalog}, which a failed restore of another backup may have left. */
    void createTable(Database database, Catalog emptyCatalog) throws SQLException {
        for (Table table : emptyCatalog.tables()) {
            database.execute("DROP TABLE " + Database.qualifyName(table.name()));
        }
        database.execute("CREATE TABLE " + Database.qualifyName(tableName) + " (entry text PRIMARY KEY)");
    }

    void dropTable(Database database) throws SQLException {
        database.execute("DROP TABLE " + Database.qualifyName(tableName));
    }

    /** {@code catalog} is that of the cluster. */
    List<DataFile> listUnloadedFiles(Database database, Catalog catalog) throws SQLException {
        Set<String> entries = new HashSet<>();
        try (Statement statement = database.connection().createStatement();
                ResultSet rows = statement.executeQuery("SELECT entry FROM " + Database.qualifyName(tableName))) {
            while (rows.next()) {
                entries.add(rows.getString(1));
            }
        }
        return manifest.dataFiles().stream()
                .filter(dataFile -> !entries.contains(formatEntry(catalog, dataFile)))
                .toList();
    }

    void recordLoadedFile(Database database, Catalog catalog, DataFile dataFile) throws SQLException {
        try (PreparedStatement insert = database.connection()
                .prepareStatement(
                        "INSERT INTO " + Database.qualifyName(tableName) + " VALUES (?) ON CONFLICT DO NOTHING")) {
            insert.setString(1, formatEntry(catalog, dataFile));
            insert.execute();
        }
    }

    /** A table that is truncated or created again gets another storage id, so its files no longer count as loaded. */
    private static String formatEntry(Catalog catalog, DataFile dataFile) {
        return requireNonNull(catalog.findTable(dataFile.table())).storageId() + " "
                + dataFile.file().name();
    }
}
