package io.lockstep.controller.leader.dataflow;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Streams;
import io.lockstep.controller.leader.state.MetadataEditor;
import io.lockstep.controller.leader.state.UncommittedState;
import io.lockstep.controller.state.ControllerRecord;
import io.lockstep.protocol.cluster.Dataflow;
import io.lockstep.protocol.cluster.DataflowDefinition;
import io.lockstep.protocol.layout.IndexLayout;
import io.lockstep.protocol.layout.LookupMatcher;
import io.lockstep.protocol.layout.LookupMatcher.Table;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the lookup tables that many indexes need as dataflows of their own. Such a <em>shared</em> dataflow exists for as long
 * as it has users, and has a view replica wherever one of them has. It is never rebuilt itself: its failure counts as theirs,
 * and their rebuilds start a new one. See journal/design/shared-state.md.
 */
final class SharedLookups {
    private static final Logger LOG = LoggerFactory.getLogger(SharedLookups.class);

    /** A table that only one further index uses would save nothing, because the first keeps its own until it is rebuilt. */
    private static final int MIN_OTHER_INDEX_COUNT = 2;

    /** These two bound the controller's work for a new index, which is compared with the newest dataflows. */
    private static final int MAX_COMPARED_DATAFLOW_COUNT = 256;

    private static final int MAX_PROVIDER_COUNT = 8;

    private record KnownTable(Dataflow dataflow, Table table) {}

    private final UncommittedState uncommitted;
    private final MetadataEditor metadata;
    private final DataflowHealth health;

    SharedLookups(UncommittedState uncommitted, DataflowHealth health) {
        this.uncommitted = uncommitted;
        this.metadata = uncommitted.metadata();
        this.health = health;
    }

    /** Returns the layout of the new {@code dataflow} with the tables that it can share, whose dataflows it starts if necessary. */
    IndexLayout shareTables(Dataflow dataflow) {
        IndexLayout layout = dataflow.definition().planLayout();
        var matcher = new LookupMatcher();
        List<Table> tables = matcher.describeTables(layout);
        if (tables.isEmpty()) {
            return layout;
        }
        List<KnownTable> shared = describeTables(
                matcher,
                metadata.dataflows().listShared().reversed().stream().filter(other -> canServe(other, dataflow)));
        List<KnownTable> others = null;
        for (Table table : tables) {
            KnownTable provider = shared.stream()
                    .filter(known -> matcher.covers(known.table(), table))
                    .findFirst()
                    .orElse(null);
            if (provider == null) {
                others = others != null ? others : describeTables(matcher, listOtherIndexes(dataflow.definition()));
                Table widest = findTableWorthSharing(matcher, table, others);
                if (widest == null) {
                    continue;
                }
                provider = new KnownTable(startSharedDataflow(dataflow, widest.getSharedLayout()), widest);
                shared.add(provider);
            }
            layout = layout.withSharedSources(
                    table.getLookupIndexes(),
                    requireNonNull(matcher.locateLookups(
                            provider.table(), provider.dataflow().id(), table)));
        }
        return layout;
    }

    /** Returns {@code planned}, the next view placement of {@code dataflow}, with the nodes of its users. */
    List<List<Integer>> addNodesOfUsers(Dataflow dataflow, List<List<Integer>> planned) {
        List<Dataflow> users = metadata.dataflows().listUsers(dataflow);
        return users.isEmpty()
                ? planned
                : IntStream.range(0, planned.size())
                        .mapToObj(partition -> Stream.concat(
                                        planned.get(partition).stream(),
                                        users.stream().flatMap(user -> user.viewNodeIds().get(partition).stream()))
                                .distinct()
                                .sorted()
                                .toList())
                        .toList();
    }

    /** Ends the shared dataflows that no index will use again. {@link BuildCoordinator} activates them with their first user. */
    void releaseUnused() {
        for (Dataflow shared : metadata.dataflows().listShared()) {
            List<Dataflow> users = metadata.dataflows().listUsers(shared);
            if (users.isEmpty()) {
                metadata.removeDataflow(shared.id());
            } else if (shared.state() == Dataflow.State.ACTIVE
                    && users.stream().allMatch(user -> user.state() == Dataflow.State.RETIRED)) {
                metadata.putDataflow(shared.retireAt(uncommitted.requireCut()));
            }
        }
    }

    /** A rebuild repairs wrong state, so it shares nothing that is as old as the dataflow that it replaces. */
    private boolean canServe(Dataflow shared, Dataflow user) {
        DataflowDefinition definition = user.definition();
        return shared.state() != Dataflow.State.RETIRED
                && shared.definition().compilerVersion() == definition.compilerVersion()
                && shared.definition().projectorPartitions() == definition.projectorPartitions()
                && shared.definition().viewPartitions() == definition.viewPartitions()
                && metadata.dataflows().listActive(definition.relationId()).stream()
                        .noneMatch(replaced -> replaced.indexId() == user.indexId()
                                && (replaced.id() > shared.id()
                                        || replaced.definition().listSharedIds().contains(shared.id())))
                && Streams.zip(shared.viewNodeIds().stream(), user.viewNodeIds().stream(), List::containsAll)
                        .allMatch(Boolean::booleanValue)
                && health.assessAll(shared).stream()
                        .allMatch(partition -> shared.state() == Dataflow.State.ACTIVE
                                ? partition.initializedCount() > 0
                                : partition.liveCount() > 0 && !partition.hasFailed());
    }

    /** Omits the dataflows that {@code definition} replaces, and those of earlier releases, whose layouts would have to be planned. */
    private Stream<Dataflow> listOtherIndexes(DataflowDefinition definition) {
        return List.copyOf(metadata.dataflows().values()).reversed().stream()
                .filter(other -> other.state() != Dataflow.State.RETIRED
                        && other.definition().maintainsIndex()
                        && other.definition().layout() != null
                        && other.indexId() != definition.indexId()
                        && other.indexId() != definition.relationId());
    }

    private static List<KnownTable> describeTables(LookupMatcher matcher, Stream<Dataflow> dataflows) {
        List<KnownTable> tables = new ArrayList<>();
        dataflows
                .limit(MAX_COMPARED_DATAFLOW_COUNT)
                .forEach(
                        dataflow -> matcher.describeTables(dataflow.definition().planLayout())
                                .forEach(table -> tables.add(new KnownTable(dataflow, table))));
        return tables;
    }

    /** Returns {@code needed}, or a table of another index that covers it, if that also covers enough other indexes. */
    private static @Nullable Table findTableWorthSharing(LookupMatcher matcher, Table needed, List<KnownTable> others) {
        // An older index is more often the general one, of which the later ones are parts.
        Stream<Table> providers = others.reversed().stream()
                .map(KnownTable::table)
                .filter(table -> matcher.covers(table, needed))
                .limit(MAX_PROVIDER_COUNT);
        return Stream.concat(providers, Stream.of(needed))
                .filter(provider -> others.stream()
                                .filter(other -> matcher.covers(provider, other.table()))
                                .map(other -> other.dataflow().indexId())
                                .distinct()
                                .count()
                        >= MIN_OTHER_INDEX_COUNT)
                .findFirst()
                .orElse(null);
    }

    private Dataflow startSharedDataflow(Dataflow user, IndexLayout layout) {
        long id = uncommitted.allocateRange(ControllerRecord.Counter.DATAFLOW_IDS, 1, 1);
        var shared = new Dataflow(
                user.definition().createSharedLookup(id, layout),
                user.projectorNodeIds(),
                user.viewNodeIds(),
                Dataflow.NEVER,
                Dataflow.NEVER);
        LOG.info("Starting dataflow {} for {}", id, shared.definition().relationName());
        metadata.putDataflow(shared);
        return shared;
    }
}
