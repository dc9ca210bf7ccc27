package io.lockstep.controller.leader.dataflow;

import com.google.common.base.Suppliers;
import io.lockstep.controller.leader.state.MetadataEditor;
import io.lockstep.controller.leader.state.UncommittedState;
import io.lockstep.controller.state.ControllerRecord.Build;
import io.lockstep.protocol.cluster.ClusterNode;
import io.lockstep.protocol.cluster.Dataflow;
import io.lockstep.protocol.cluster.Role;
import io.lockstep.runtime.codec.Codec;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.SqlState;
import io.lockstep.sql.catalog.Catalog;
import io.lockstep.sql.catalog.CatalogChange;
import io.lockstep.sql.catalog.DefinitionSizes;
import io.lockstep.sql.catalog.Index;
import io.lockstep.sql.catalog.View;
import io.lockstep.sql.plan.Plan;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Refuses the schema changes after which the catalog or the dataflows would not fit the smallest node. */
final class CatalogLimits {
    /** The decoded copies on a controller node take about twenty times the encoded size. */
    private static final int NODE_BYTES_PER_CATALOG_BYTE = 256;
    /** A restore sends the catalog in one statement, in base64. */
    private static final long MAX_CATALOG_BYTES = 11 << 20;

    /** Release 0.3.0 had no limit, so its catalogs get an allowance. A node of this size has no heap for one. */
    private static final long NODE_BYTES_WITHOUT_ALLOWANCE = 512 << 20;

    private static final int NODE_BYTES_PER_ALLOWANCE_BYTE = 128;

    private static final int NODE_BYTES_PER_DATAFLOW = 1 << 20;

    /** Each dataflow has its own plan. The copies of one plan node take about 160 bytes of a node's heap. */
    private static final int NODE_BYTES_PER_PLAN_NODE = 2048;

    private static final int NODE_BYTES_PER_PLAN_BYTE = 64;

    /** Change feeds may always use an eighth of the limit on plans, which the catalog of an earlier release can exceed. */
    private static final int FEED_ALLOWANCE_DIVISOR = 8;

    private static final int SMALL_BUILD_DIVISOR = 256;

    /** Any reader's cut can retain replaced plans, so a build may always use a quarter of what they leave of the limit. */
    private static final int REMAINDER_DIVISOR = 4;

    /** The encoded bytes of some relations, the dataflows that they need, and the size of the plans of those. */
    private record Size(long bytes, long dataflowCount, DefinitionSizes.Size plans) {
        static final Size EMPTY = new Size(0, 0, DefinitionSizes.Size.EMPTY);

        Size plus(Size other) {
            return new Size(bytes + other.bytes, dataflowCount + other.dataflowCount, plans.plus(other.plans));
        }

        Size minus(Size other) {
            return new Size(
                    bytes - other.bytes, dataflowCount - other.dataflowCount, plans.plus(other.plans.times(-1)));
        }

        Size clampToZero() {
            return new Size(
                    Math.max(0, bytes),
                    Math.max(0, dataflowCount),
                    new DefinitionSizes.Size(Math.max(0, plans.nodeCount()), Math.max(0, plans.byteCount())));
        }
    }

    private final UncommittedState uncommitted;
    private final MetadataEditor metadata;
    /** The size when this leadership started. Another thread measures it, usually long before the first schema change. */
    private final Supplier<Size> initialSize;

    /** By dataflow id. */
    private final Map<Long, DefinitionSizes.Size> inactivePlanSizes = new HashMap<>();

    private DefinitionSizes currentSizes;
    private Size recordedGrowth = Size.EMPTY;
    private Map<UUID, Size> growthByBuildId = Map.of();

    CatalogLimits(UncommittedState uncommitted) {
        this.uncommitted = uncommitted;
        metadata = uncommitted.metadata();
        Catalog initial = metadata.catalog();
        currentSizes = new DefinitionSizes(initial);
        initialSize = Suppliers.memoize(() -> measureCatalog(initial));
        uncommitted.loop().runBlocking(initialSize::get, _ -> {}, _ -> {});
    }

    /** Checks a successor of the current catalog. One that is already above a limit may always shrink. */
    void checkChange(CatalogChange change, Catalog next) {
        Size growth = measureGrowth(metadata.catalog(), next);
        Size size = computeReservedSize().plus(growth);
        long maxBytes = computeByteLimit(change);
        if (growth.bytes() > 0 && size.bytes() > maxBytes) {
            throw createError("the definitions of all relations would take %d bytes".formatted(size.bytes()), maxBytes);
        }
        long maxCount = findLeastMemoryBytes(node -> node.hasRole(Role.PROJECTOR) || node.hasRole(Role.VIEW))
                / NODE_BYTES_PER_DATAFLOW;
        if (growth.dataflowCount() > 0 && size.dataflowCount() > maxCount) {
            throw createError(
                    "the cluster would maintain %d views and indexes".formatted(size.dataflowCount()), maxCount);
        }
        if (growth.dataflowCount() > 0) {
            PartitionLimits.checkDataflowCount(metadata.current(), size.dataflowCount());
        }
        if (growth.plans().exceeds(DefinitionSizes.Size.EMPTY) && !keepsDefinitions(change)) {
            checkPlanGrowth(growth.plans());
        }
    }

    void checkChangeFeed(Plan plan) {
        DefinitionSizes.Size growth = new DefinitionSizes(metadata.catalog()).measurePlan(plan);
        if (exceedsFeedAllowance(growth)) {
            checkPlanGrowth(growth);
        }
    }

    boolean exceedsFeedAllowance(DefinitionSizes.Size growth) {
        return measureChangeFeeds().plus(growth).times(FEED_ALLOWANCE_DIVISOR).exceeds(computePlanLimit());
    }

    DefinitionSizes.Size measureIndexes(List<Integer> indexIds) {
        return indexIds.stream()
                .map(id -> currentSizes.measureRelation(DataflowSpec.getRelationId(metadata.catalog(), id)))
                .reduce(DefinitionSizes.Size.EMPTY, DefinitionSizes.Size::plus);
    }

    /** Returns whether a build's {@code planSize} is large, while building and retired dataflows hold over half of the limit. */
    boolean mustAwaitInactivePlans(DefinitionSizes.Size planSize) {
        DefinitionSizes.Size limit = computePlanLimit();
        if (!planSize.times(SMALL_BUILD_DIVISOR).exceeds(limit)) {
            return false;
        }
        inactivePlanSizes.keySet().retainAll(metadata.dataflows().keySet());
        DefinitionSizes.Size inactive = metadata.dataflows().values().stream()
                .filter(dataflow -> dataflow.state() != Dataflow.State.ACTIVE
                        && !dataflow.definition().isChangeFeed())
                .map(dataflow -> inactivePlanSizes.computeIfAbsent(
                        dataflow.id(),
                        _ -> currentSizes.measurePlan(dataflow.definition().plan())))
                .reduce(DefinitionSizes.Size.EMPTY, DefinitionSizes.Size::plus);
        return inactive.times(2).exceeds(limit)
                && inactive.plus(planSize.times(REMAINDER_DIVISOR)).exceeds(limit);
    }

    private void checkPlanGrowth(DefinitionSizes.Size growth) {
        DefinitionSizes.Size current = computeReservedSize().plans().plus(measureChangeFeeds());
        current.plus(growth)
                .checkLimit(computePlanLimit(), current, "the plans of all maintained indexes and change feeds");
    }

    private DefinitionSizes.Size measureChangeFeeds() {
        DefinitionSizes sizes = new DefinitionSizes(metadata.catalog());
        DefinitionSizes.Size current = DefinitionSizes.Size.EMPTY;
        for (Dataflow dataflow : metadata.current().dataflows().values()) {
            if (dataflow.definition().isChangeFeed()) {
                current = current.plus(sizes.measurePlan(dataflow.definition().plan()));
            }
        }
        return current;
    }

    private long computeByteLimit(CatalogChange change) {
        long memoryBytes = findLeastMemoryBytes(_ -> true);
        long allowanceBytes = keepsDefinitions(change)
                ? Math.max(0, memoryBytes - NODE_BYTES_WITHOUT_ALLOWANCE) / NODE_BYTES_PER_ALLOWANCE_BYTE
                : 0;
        return Math.min(MAX_CATALOG_BYTES, memoryBytes / NODE_BYTES_PER_CATALOG_BYTE + allowanceBytes);
    }

    private DefinitionSizes.Size computePlanLimit() {
        long memoryBytes = findLeastMemoryBytes(_ -> true);
        return new DefinitionSizes.Size(memoryBytes / NODE_BYTES_PER_PLAN_NODE, memoryBytes / NODE_BYTES_PER_PLAN_BYTE);
    }

    /** Returns whether {@code change} only carries over definitions, which an earlier release may have accepted. */
    private static boolean keepsDefinitions(CatalogChange change) {
        return switch (change) {
            case CatalogChange.Restore _, CatalogChange.Upgrade _ -> true;
            case CatalogChange.Provisional provisional -> keepsDefinitions(provisional.change());
            case CatalogChange.Batch batch -> batch.changes().stream().anyMatch(CatalogLimits::keepsDefinitions);
            default -> false;
        };
    }

    /** Must precede the replacement of the current catalog by {@code next}. */
    void recordChange(Catalog next) {
        currentSizes = new DefinitionSizes(next);
        recordedGrowth = recordedGrowth.plus(measureGrowth(metadata.catalog(), next));
    }

    /** Returns the current size, with what the running builds add. What they remove counts until they have succeeded. */
    private Size computeReservedSize() {
        Map<UUID, Size> previous = growthByBuildId;
        growthByBuildId = new HashMap<>();
        for (Build build : uncommitted.recordStore().list(Build.class)) {
            growthByBuildId.put(
                    build.key(), Objects.requireNonNullElseGet(previous.get(build.key()), () -> measureBuild(build)));
        }
        return growthByBuildId.values().stream().reduce(initialSize.get().plus(recordedGrowth), Size::plus);
    }

    private Size measureBuild(Build build) {
        try {
            return measureGrowth(metadata.catalog(), build.applyTo(metadata.catalog()))
                    .clampToZero();
        } catch (SqlException _) {
            return Size.EMPTY; // The build is about to fail.
        }
    }

    private long findLeastMemoryBytes(Predicate<ClusterNode> filter) {
        return metadata.current().nodes().values().stream()
                .filter(filter)
                .mapToLong(node -> node.descriptor().memoryBytes())
                .filter(bytes -> bytes > 0)
                .min()
                .orElse(Long.MAX_VALUE);
    }

    private static Size measureGrowth(Catalog before, Catalog after) {
        Set<Integer> ids = new TreeSet<>();
        for (int id : after.listChangedIds(before)) {
            Collections.addAll(ids, id, DataflowSpec.getRelationId(before, id), DataflowSpec.getRelationId(after, id));
        }
        Set<Integer> planIds = new TreeSet<>(ids);
        after.listDerivedViews(ids).forEach(view -> planIds.add(view.id()));
        return measureRelations(after, ids, planIds).minus(measureRelations(before, ids, planIds));
    }

    private static Size measureRelations(Catalog catalog, Set<Integer> ids, Set<Integer> planIds) {
        return new Size(
                countEncodedBytes(catalog.retainRelations(ids)),
                countDataflows(catalog, ids.stream()),
                measurePlans(catalog, planIds.stream()));
    }

    private static Size measureCatalog(Catalog catalog) {
        return new Size(
                countEncodedBytes(catalog),
                countDataflows(catalog),
                measurePlans(catalog, streamMaintainedIds(catalog)));
    }

    private static DefinitionSizes.Size measurePlans(Catalog catalog, Stream<Integer> relationIds) {
        DefinitionSizes sizes = new DefinitionSizes(catalog);
        return relationIds
                .map(id -> sizes.measureRelation(id)
                        .times(DataflowSpec.listRequiredIndexIds(catalog, id).size()))
                .reduce(DefinitionSizes.Size.EMPTY, DefinitionSizes.Size::plus);
    }

    static long countDataflows(Catalog catalog) {
        return countDataflows(catalog, streamMaintainedIds(catalog));
    }

    private static Stream<Integer> streamMaintainedIds(Catalog catalog) {
        return Stream.concat(
                        catalog.views().stream().map(View::id),
                        catalog.indexes().stream().map(Index::relationId))
                .distinct();
    }

    private static long countEncodedBytes(Catalog catalog) {
        return Codec.of(Catalog.class)
                .encode(catalog.withVersion(0).withUsers(List.of()).withTableLocks(List.of()))
                .length;
    }

    private static long countDataflows(Catalog catalog, Stream<Integer> relationIds) {
        return relationIds
                .mapToLong(id -> DataflowSpec.listRequiredIndexIds(catalog, id).size())
                .sum();
    }

    private static SqlException createError(String problem, long limit) {
        return new SqlException(SqlState.PROGRAM_LIMIT_EXCEEDED, problem + ", but the limit is " + limit)
                .withHint(
                        "Drop unused relations. docs/limits.md says how the limit follows the memory of the smallest node.");
    }
}
