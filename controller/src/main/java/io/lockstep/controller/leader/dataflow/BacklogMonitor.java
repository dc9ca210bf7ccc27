package io.lockstep.controller.leader.dataflow;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.collect.Lists;
import io.lockstep.controller.leader.Draft;
import io.lockstep.controller.state.CutChain;
import io.lockstep.protocol.cluster.Cut;
import io.lockstep.protocol.cluster.Dataflow;
import io.lockstep.protocol.cluster.ViewBacklog;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Derives from the heartbeats how far each active dataflow lags and how fast it advances. */
public final class BacklogMonitor {
    private static final long MIN_REPORTED_LAG_MILLIS = 200;

    /** Longer than an overloaded dataflow needs for one cut. */
    private static final long MIN_STALL_MICROS = 750_000;

    /** A dataflow that makes no progress for this long has failed rather than fallen behind. */
    private static final long MAX_REPORTED_STALL_MICROS = SECONDS.toMicros(5);

    private final Map<Long, Progress> progressByDataflowId = new TreeMap<>();
    private final Draft draft;
    private final CutChain cuts;
    private final DataflowHealth health;
    private ViewBacklog backlog = ViewBacklog.EMPTY;

    public BacklogMonitor(Draft draft, CutChain cuts, DataflowHealth health) {
        this.draft = draft;
        this.cuts = cuts;
        this.health = health;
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
            DataflowHealth.ViewPosition position = health.findSlowestViewPartition(dataflow);
            if (position == null) {
                progressByDataflowId.remove(dataflow.id());
                continue;
            }
            Progress progress = progressByDataflowId.computeIfAbsent(dataflow.id(), _ -> new Progress());
            progress.update(position);
            if (progress.lagMillis >= MIN_REPORTED_LAG_MILLIS && progress.stallMicros < MAX_REPORTED_STALL_MICROS) {
                entries.add(new ViewBacklog.Entry(
                        dataflow.id(),
                        progress.lagMillis,
                        progress.entriesPerSecond,
                        dataflow.definition().planLayout().hasFlatJoin()));
            }
        }
        backlog = new ViewBacklog(cuts.latestCut().number(), draft.loop().wallClockMicros(), entries);
    }

    /** The measurements of one dataflow. */
    private final class Progress {
        long lagMillis;
        long stallMicros;
        double entriesPerSecond;
        private @Nullable Cut previousApplied;
        private long previousTimeMicros;

        /** The time of the known cut dates the heartbeat, however long that took to arrive. */
        void update(DataflowHealth.ViewPosition position) {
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
