package io.lockstep.controller.leader.dataflow;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import io.lockstep.controller.leader.Draft;
import io.lockstep.controller.leader.NodeTracker;
import io.lockstep.controller.state.CutChain;
import io.lockstep.protocol.cluster.Cut;
import io.lockstep.protocol.cluster.Dataflow;
import io.lockstep.protocol.cluster.DataflowDefinition;
import io.lockstep.protocol.cluster.ReplicaProgress;
import io.lockstep.protocol.cluster.Role;
import io.lockstep.protocol.cluster.ViewBacklog;
import io.lockstep.protocol.layout.IndexLayout;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Derives from the heartbeats how far each active dataflow lags and how fast it advances. */
public final class BacklogMonitor {
    private static final long MIN_REPORTED_LAG_MILLIS = 200;

    /** Longer than an overloaded dataflow needs for one cut. */
    private static final long MIN_STALL_MICROS = 750_000;

    /** A dataflow that makes no progress for this long has failed rather than fallen behind. */
    private static final long MAX_REPORTED_STALL_MICROS = SECONDS.toMicros(5);

    /** One heartbeat of a view replica: the cut that it had applied, and the latest cut that its node knew. */
    private record Position(long appliedCut, long knownCut) {
        long lagCuts() {
            return knownCut - appliedCut;
        }
    }

    private final Map<Long, Progress> progressByDataflowId = new TreeMap<>();
    private final Draft draft;
    private final CutChain cuts;
    private final NodeTracker nodes;
    private ViewBacklog backlog = ViewBacklog.EMPTY;

    public BacklogMonitor(Draft draft, CutChain cuts, NodeTracker nodes) {
        this.draft = draft;
        this.cuts = cuts;
        this.nodes = nodes;
    }

    public ViewBacklog backlog() {
        return backlog;
    }

    /** Returns the lag of the dataflow that lags least, which one slow view does not raise. */
    public long getCommonLagMillis() {
        return progressByDataflowId.values().stream()
                .mapToLong(progress -> progress.lagMillis)
                .min()
                .orElse(0);
    }

    /** Takes the next measurement. The interval between calls should exceed that of heartbeats. */
    public void measure() {
        List<Dataflow> active = draft.metadata().listDataflows(Dataflow.State.ACTIVE);
        progressByDataflowId.keySet().retainAll(Set.copyOf(Lists.transform(active, Dataflow::id)));
        List<ViewBacklog.Entry> entries = new ArrayList<>();
        for (Dataflow dataflow : active) {
            Position position = findSlowestPartition(dataflow);
            if (position == null) {
                progressByDataflowId.remove(dataflow.id());
                continue;
            }
            Progress progress =
                    progressByDataflowId.computeIfAbsent(dataflow.id(), _ -> new Progress(dataflow.definition()));
            progress.update(position);
            if (progress.lagMillis >= MIN_REPORTED_LAG_MILLIS && progress.stallMicros < MAX_REPORTED_STALL_MICROS) {
                entries.add(new ViewBacklog.Entry(
                        dataflow.id(), progress.lagMillis, progress.entriesPerSecond, progress.hasFanOut));
            }
        }
        backlog = new ViewBacklog(cuts.latestCut().number(), draft.loop().wallClockMicros(), entries);
    }

    private @Nullable Position findSlowestPartition(Dataflow dataflow) {
        return IntStream.range(0, dataflow.viewNodeIds().size())
                .mapToObj(partition -> findMedianReplica(dataflow, partition))
                .filter(Objects::nonNull)
                .max(Comparator.comparingLong(Position::lagCuts))
                .orElse(null);
    }

    /** Of two replicas it takes the faster, since reads can avoid a minority that is slow or restarting. */
    private @Nullable Position findMedianReplica(Dataflow dataflow, int partition) {
        List<Position> positions = new ArrayList<>();
        for (int nodeId : Iterables.filter(dataflow.viewNodeIds().get(partition), nodes::isLive)) {
            ReplicaProgress progress = nodes.findProgress(nodeId, dataflow.id(), Role.VIEW, partition);
            if (progress != null && progress.appliedCut() != ReplicaProgress.NO_CUT) {
                positions.add(new Position(
                        progress.appliedCut(),
                        requireNonNull(nodes.findStatus(nodeId)).cutNumber()));
            }
        }
        positions.sort(Comparator.comparingLong(Position::lagCuts));
        return positions.isEmpty() ? null : positions.get((positions.size() - 1) / 2);
    }

    /** The measurements of one dataflow. */
    private final class Progress {
        final boolean hasFanOut;
        long lagMillis;
        long stallMicros;
        double entriesPerSecond;
        private @Nullable Cut previousApplied;
        private long previousTimeMicros;

        Progress(DataflowDefinition definition) {
            hasFanOut = IndexLayout.plan(
                            definition.plan(), definition.keys(), definition.flat(), definition.viewPartitions())
                    .hasFlatJoin();
        }

        /** The time of the known cut dates the heartbeat, however long that took to arrive. */
        void update(Position position) {
            Cut applied = cuts.findCut(position.appliedCut());
            Cut known = cuts.findCut(position.knownCut());
            lagMillis = cuts.computeLagMillis(position.appliedCut(), position.knownCut());
            if (applied == null || known == null || known.timeMicros() == previousTimeMicros) {
                return;
            }
            long elapsedMicros = known.timeMicros() - previousTimeMicros;
            long entryCount = previousApplied == null ? 0 : applied.countEntries() - previousApplied.countEntries();
            if (previousApplied != null && entryCount == 0 && lagMillis > 0) {
                stallMicros = Math.min(elapsedMicros, lagMillis * 1000);
                entriesPerSecond = stallMicros < MIN_STALL_MICROS ? entriesPerSecond : 0;
                return;
            }
            // An interval that includes a stall would understate the rate.
            if (entryCount > 0 && elapsedMicros > 0 && stallMicros < MIN_STALL_MICROS) {
                entriesPerSecond = entryCount * 1e6 / elapsedMicros;
            }
            stallMicros = 0;
            previousApplied = applied;
            previousTimeMicros = known.timeMicros();
        }
    }
}
