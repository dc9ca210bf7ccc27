package io.lockstep.protocol.cluster;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Suppliers;
import com.google.common.collect.ForwardingMap;
import com.google.common.collect.Lists;
import io.lockstep.runtime.codec.EncodedAs;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.pcollections.TreePMap;
import org.pcollections.TreePSet;

/** An immutable map of dataflows by id, in that order. An update takes logarithmic time and shares the other entries. */
public final class DataflowMap extends ForwardingMap<Long, Dataflow> implements EncodedAs<Map<Long, Dataflow>> {
    private record RelationKey(int relationId, long dataflowId) {
        static final Comparator<RelationKey> ORDER =
                Comparator.comparingInt(RelationKey::relationId).thenComparingLong(RelationKey::dataflowId);

        RelationKey(Dataflow dataflow) {
            this(dataflow.definition().relationId(), dataflow.id());
        }
    }

    private record UseKey(long sharedId, long userId) {
        static final Comparator<UseKey> ORDER =
                Comparator.comparingLong(UseKey::sharedId).thenComparingLong(UseKey::userId);

        static List<UseKey> listKeys(Dataflow user) {
            return Lists.transform(user.definition().listSharedIds(), sharedId -> new UseKey(sharedId, user.id()));
        }
    }

    private final TreePMap<Long, Dataflow> byId;
    private final TreePSet<RelationKey> relationKeys;

    /** The pairs of a shared dataflow and a user. */
    private final TreePSet<UseKey> useKeys;

    /** Built on first use. Every replica looks itself up at every cut, which a tree would make a tenth of its idle cost. */
    private final Supplier<Long2ObjectMap<Dataflow>> hashIndex =
            Suppliers.memoize(() -> new Long2ObjectOpenHashMap<>(delegate()));

    private final Supplier<Long> lastActivationCut = Suppliers.memoize(() -> values().stream()
            .mapToLong(Dataflow::activeFromCut)
            .filter(cut -> cut != Dataflow.NEVER)
            .max()
            .orElse(0));

    public DataflowMap(Map<Long, Dataflow> dataflows) {
        this(
                TreePMap.from(dataflows),
                TreePSet.from(
                        RelationKey.ORDER,
                        dataflows.values().stream().map(RelationKey::new).toList()),
                TreePSet.from(
                        UseKey.ORDER,
                        dataflows.values().stream()
                                .flatMap(user -> UseKey.listKeys(user).stream())
                                .toList()));
    }

    private DataflowMap(TreePMap<Long, Dataflow> byId, TreePSet<RelationKey> relationKeys, TreePSet<UseKey> useKeys) {
        this.useKeys = useKeys;
        this.byId = byId;
        this.relationKeys = relationKeys;
    }

    /** Adds {@code dataflow}, or replaces the one with its id. */
    public DataflowMap plus(Dataflow dataflow) {
        return new DataflowMap(
                byId.plus(dataflow.id(), dataflow),
                relationKeys.plus(new RelationKey(dataflow)),
                useKeys.plusAll(UseKey.listKeys(dataflow)));
    }

    public DataflowMap minus(long dataflowId) {
        Dataflow dataflow = byId.get(dataflowId);
        return dataflow == null
                ? this
                : new DataflowMap(
                        byId.minus(dataflowId),
                        relationKeys.minus(new RelationKey(dataflow)),
                        useKeys.minusAll(UseKey.listKeys(dataflow)));
    }

    /** Like {@link #get}, for callers that visit all their dataflows. */
    @Nullable
    Dataflow findInConstantTime(long dataflowId) {
        return hashIndex.get().get(dataflowId);
    }

    /** Returns the dataflows of a table or view, in every state. */
    public List<Dataflow> listByRelation(int relationId) {
        return relationKeys.subSet(new RelationKey(relationId, 0), new RelationKey(relationId, Long.MAX_VALUE)).stream()
                .map(key -> requireNonNull(byId.get(key.dataflowId())))
                .toList();
    }

    /** Returns the dataflows of shared lookup tables, in every state. */
    public List<Dataflow> listShared() {
        return listByRelation(DataflowDefinition.SHARED_RELATION_ID).stream()
                .filter(dataflow -> dataflow.definition().isShared())
                .toList();
    }

    /** Returns the shared dataflows whose tables {@code user} joins. Those of a retired user may have been removed. */
    public List<Dataflow> listUsedBy(Dataflow user) {
        return user.definition().listSharedIds().stream()
                .map(byId::get)
                .filter(Objects::nonNull)
                .toList();
    }

    /** Returns the dataflows that join the table of {@code shared}, in every state. */
    public List<Dataflow> listUsers(Dataflow shared) {
        return useKeys.subSet(new UseKey(shared.id(), 0), new UseKey(shared.id(), Long.MAX_VALUE)).stream()
                .map(key -> requireNonNull(byId.get(key.userId())))
                .toList();
    }

    /** Returns the first {@code maxCount} ids above {@code dataflowId}. */
    public List<Long> listIdsAfter(long dataflowId, int maxCount) {
        return byId.navigableKeySet().tailSet(dataflowId, false).stream()
                .limit(maxCount)
                .toList();
    }

    /** Returns the first cut at which every completed build is readable. */
    public long getLastActivationCut() {
        return lastActivationCut.get();
    }

    public List<Dataflow> listActive(int relationId) {
        return listByRelation(relationId).stream()
                .filter(dataflow -> dataflow.state() == Dataflow.State.ACTIVE)
                .toList();
    }

    /** Returns whether a build of the index of the {@code active} dataflow is running. */
    public boolean isBeingReplaced(Dataflow active) {
        return listByRelation(active.definition().relationId()).stream()
                .anyMatch(other -> other.state() == Dataflow.State.BUILDING && other.indexId() == active.indexId());
    }

    /** Returns the dataflow from which the view partition {@code partition} of {@code active} is being restored, if there is one. */
    public @Nullable DataflowDefinition findRestoreSource(DataflowDefinition active, int partition) {
        for (Dataflow other : listByRelation(active.relationId())) {
            DataflowDefinition.RestoreTarget target = other.definition().restoreTarget();
            if (target != null
                    && target.dataflowId() == active.id()
                    && target.viewPartitions().contains(partition)) {
                return other.definition();
            }
        }
        return null;
    }

    public static DataflowMap fromEncodedForm(Map<Long, Dataflow> dataflows) {
        return new DataflowMap(dataflows);
    }

    @Override
    public Map<Long, Dataflow> toEncodedForm() {
        return byId;
    }

    @Override
    protected Map<Long, Dataflow> delegate() {
        return byId;
    }
}
