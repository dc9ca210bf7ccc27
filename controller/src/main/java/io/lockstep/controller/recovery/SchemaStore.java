package io.lockstep.controller.recovery;

import io.lockstep.runtime.Disk;
import io.lockstep.runtime.codec.RecordFiles;
import io.lockstep.sql.catalog.Catalog;
import io.lockstep.sql.catalog.CatalogDelta;
import io.lockstep.sql.catalog.Table;
import java.io.IOException;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Stores a {@link StoredSchema} as a complete file and a file of later changes, so that most DDL writes little however
 * large the catalog is. Blocking, for one caller at a time.
 */
public final class SchemaStore {
    private static final String DIRECTORY = "cluster";
    private static final String BASE_NAME = "schema";
    private static final String CHANGES_NAME = "schema-changes";
    private static final int MAX_CHANGED_RELATIONS = 64;

    /** Applies only to the complete file with catalog version {@code baseVersion}. */
    record Changes(
            long baseVersion,
            CatalogDelta delta,
            Map<Integer, Table> checkedTablesById,
            Map<Integer, Long> callCountsBySequenceId) {}

    private final Disk disk;
    private final Set<Integer> changedIds = new TreeSet<>();
    private @Nullable Catalog base;
    private Catalog previous = Catalog.EMPTY;

    public SchemaStore(Disk disk) {
        this.disk = disk;
    }

    public @Nullable StoredSchema load() throws IOException {
        StoredSchema schema = RecordFiles.read(disk, DIRECTORY, BASE_NAME, StoredSchema.class);
        Changes changes = RecordFiles.read(disk, DIRECTORY, CHANGES_NAME, Changes.class);
        if (schema == null
                || changes == null
                || changes.baseVersion() != schema.catalog().version()) {
            return schema;
        }
        return new StoredSchema(
                changes.delta().applyTo(schema.catalog()),
                changes.checkedTablesById(),
                changes.callCountsBySequenceId());
    }

    public void save(StoredSchema schema) throws IOException {
        Catalog catalog = schema.catalog();
        changedIds.addAll(catalog.listChangedIds(previous));
        previous = catalog;
        if (base == null || changedIds.size() > MAX_CHANGED_RELATIONS) {
            // A write that fails may still have replaced the file.
            base = null;
            RecordFiles.write(disk, DIRECTORY + "/" + BASE_NAME, StoredSchema.class, schema);
            changedIds.clear();
            base = catalog;
        }
        RecordFiles.write(
                disk,
                DIRECTORY + "/" + CHANGES_NAME,
                Changes.class,
                new Changes(
                        base.version(),
                        CatalogDelta.computeDifference(base, catalog, changedIds),
                        schema.checkedTablesById(),
                        schema.callCountsBySequenceId()));
    }
}
