package io.lockstep.protocol.shard;

import com.google.common.collect.ImmutableSortedSet;
import com.google.common.graph.Traverser;
import com.google.common.hash.Hashing;
import com.google.common.primitives.Ints;
import io.lockstep.runtime.codec.Codec;
import io.lockstep.sql.catalog.Catalog;
import io.lockstep.sql.catalog.ForeignKey;
import io.lockstep.sql.catalog.Table;
import io.lockstep.sql.plan.Plan;
import io.lockstep.sql.plan.ScanQuery;
import io.lockstep.sql.plan.WritePlan;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A plan prepared for shards, which cache it by its content hash. Immutable; keep it with the prepared statement. */
public final class ShardPlan {
    private static final Codec<Definition> CODEC = Codec.of(Definition.class);

    /**
     * A write, a query or a constraint statement, with all the schema that it needs.
     *
     * @param tables the result of {@link #listRelatedTables}
     * @param lockedTableIds the tables that the plan locks under a shard key value, in ascending order
     */
    public record Definition(
            long catalogVersion,
            List<Table> tables,
            int[] lockedTableIds,
            @Nullable WritePlan write,
            @Nullable ScanQuery query,
            @Nullable ConstraintPlan constraint) {}

    private final byte[] encoded;
    private final UUID id;
    private final int tableId;
    private final @Nullable WritePlan write;
    private final long catalogVersion;

    private ShardPlan(Definition definition) {
        this.encoded = CODEC.encode(definition);
        this.id = computeId(encoded);
        this.catalogVersion = definition.catalogVersion();
        this.tableId = definition.tables().getFirst().id();
        this.write = definition.write();
    }

    public static ShardPlan ofWrite(Catalog catalog, WritePlan write) {
        return new ShardPlan(new Definition(
                catalog.version(),
                listRelatedTables(catalog, write.tableId()),
                listLockGroup(catalog, write.tableId()),
                write,
                null,
                null));
    }

    /** Prepares a query of one table. It returns only rows under the request's shard key value. */
    public static ShardPlan ofQuery(Catalog catalog, ScanQuery query) {
        int tableId = ((Plan.TableScan) query.scan()).table().id();
        return new ShardPlan(new Definition(
                catalog.version(),
                listRelatedTables(catalog, tableId),
                listLockGroup(catalog, tableId),
                null,
                query,
                null));
    }

    public static ShardPlan ofConstraint(Catalog catalog, ConstraintPlan constraint) {
        int[] lockedIds =
                constraint instanceof ConstraintPlan.IndexEntries entries ? new int[] {entries.indexId()} : new int[0];
        return new ShardPlan(new Definition(
                catalog.version(),
                listRelatedTables(catalog, constraint.tableId()),
                lockedIds,
                null,
                null,
                constraint));
    }

    /** Returns a table, then the tables that reference it directly or indirectly, then the parents of all these. */
    public static List<Table> listRelatedTables(Catalog catalog, int tableId) {
        List<Table> tables = new ArrayList<>(List.of(catalog.getTable(tableId)));
        Set<Integer> tableIds = new LinkedHashSet<>(List.of(tableId));
        for (int index = 0; index < tables.size(); index++) {
            for (Table table : catalog.listReferencingTables(tables.get(index).id())) {
                if (tableIds.add(table.id())) {
                    tables.add(table);
                }
            }
        }
        tables.forEach(table -> table.foreignKeys().forEach(key -> tableIds.add(key.parentTableId())));
        return tableIds.stream().map(catalog::getTable).toList();
    }

    /** Returns the tables that foreign keys on the shard key connect with {@code tableId}, in either direction. */
    public static int[] listLockGroup(Catalog catalog, int tableId) {
        Iterable<Integer> group = Traverser.<Integer>forGraph(id -> listLocalNeighbors(catalog, catalog.getTable(id)))
                .breadthFirst(tableId);
        return Ints.toArray(ImmutableSortedSet.copyOf(group));
    }

    private static List<Integer> listLocalNeighbors(Catalog catalog, Table table) {
        Stream<Integer> childIds = catalog.listReferencingTables(table.id()).stream()
                .filter(child -> streamLocalParentIds(child).anyMatch(id -> id == table.id()))
                .map(Table::id);
        return Stream.concat(streamLocalParentIds(table), childIds).toList();
    }

    private static Stream<Integer> streamLocalParentIds(Table child) {
        return child.foreignKeys().stream().filter(key -> key.isLocal(child)).map(ForeignKey::parentTableId);
    }

    public static Definition decode(byte[] encoded) {
        return CODEC.decode(encoded);
    }

    public static UUID computeId(byte[] encoded) {
        ByteBuffer digest = ByteBuffer.wrap(Hashing.sha256().hashBytes(encoded).asBytes());
        return new UUID(digest.getLong(), digest.getLong());
    }

    public long catalogVersion() {
        return catalogVersion;
    }

    public int tableId() {
        return tableId;
    }

    /** Returns {@link Definition#tables}. */
    public List<Table> decodeTables() {
        return decode(encoded).tables();
    }

    /** Returns null for a query or a constraint statement. */
    public @Nullable WritePlan write() {
        return write;
    }

    UUID id() {
        return id;
    }

    byte[] encoded() {
        return encoded;
    }
}
