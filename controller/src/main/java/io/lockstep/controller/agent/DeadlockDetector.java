package io.lockstep.controller.agent;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.Maps;
import com.google.common.collect.SetMultimap;
import io.lockstep.protocol.cluster.ControllerMessage.LockWaitStatus;
import io.lockstep.protocol.cluster.ControllerMessage.ReportLockWait;
import io.lockstep.protocol.cluster.LockId;
import io.lockstep.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Finds cycles among the lock waits that gateways report. Every node has one, and nothing is replicated: the next reports rebuild the graph.
 *
 * <p>Reports describe different moments, so they can form a cycle that never existed. A cycle counts only if each of its waits
 * was reported again after this detector knew all of them. Its victim is the abortable wait with the least abort cost,
 * and among those the one that began last. Neither changes during a wait, so every detector selects the same one.
 */
public final class DeadlockDetector {
    private static final long EXPIRY_NANOS = SECONDS.toNanos(3);

    /** Bounds the memory of the graph. A wait that does not fit is added by a later report. */
    private static final int MAX_LOCK_COUNT = 200_000;

    /** The greatest wait of a cycle is its victim. */
    private static final Comparator<ReportLockWait> VICTIM_ORDER = Comparator.comparingLong(ReportLockWait::abortCost)
            .reversed()
            .thenComparingLong(ReportLockWait::startMicros)
            .thenComparing(ReportLockWait::waitId);

    /** {@code firstSequences} has, for each awaited lock, the first report that named it together with the held locks. */
    private record Wait(ReportLockWait report, Map<LockId, Long> firstSequences, long reportedNanos) {}

    /** A chain of waits up to {@code last}, all of which lasted from {@code fromSequence} through {@code toSequence}. */
    private record Path(Wait last, long fromSequence, long toSequence) {}

    private final EventLoop loop;
    private final Map<UUID, Wait> waits = new LinkedHashMap<>();
    private final SetMultimap<LockId, UUID> waitIdsByHeldLock = LinkedHashMultimap.create();

    /** Random, so that the sequences of another detector are recognized. */
    private final long initialSequence;

    private long sequence;

    public DeadlockDetector(EventLoop loop) {
        this.loop = loop;
        this.initialSequence = loop.random().nextLong(1, Long.MAX_VALUE / 2);
        this.sequence = initialSequence;
    }

    public LockWaitStatus handleReport(ReportLockWait report) {
        sequence++;
        Wait previous = removeWait(report.waitId());
        Map<LockId, Long> knownSequences =
                previous != null && previous.report.heldLocks().equals(report.heldLocks())
                        ? previous.firstSequences
                        : Map.of();
        Wait wait = new Wait(
                report,
                Maps.toMap(report.awaitedLocks(), lock -> knownSequences.getOrDefault(lock, sequence)),
                loop.nowNanos());
        boolean isVictim = report.isAbortable() && closesCycle(wait);
        if (!isVictim && waitIdsByHeldLock.size() < MAX_LOCK_COUNT) {
            waits.put(report.waitId(), wait);
            report.heldLocks().forEach(lock -> waitIdsByHeldLock.put(lock, report.waitId()));
        }
        return new LockWaitStatus(sequence, isVictim);
    }

    public void removeExpiredWaits() {
        for (Wait wait : List.copyOf(waits.values())) {
            if (loop.nowNanos() - wait.reportedNanos > EXPIRY_NANOS) {
                var _ = removeWait(wait.report.waitId());
            }
        }
    }

    /** Returns whether {@code candidate} is in a confirmed cycle in which no abortable wait is a better victim. */
    private boolean closesCycle(Wait candidate) {
        Set<UUID> visitedIds = new HashSet<>();
        Queue<Path> paths = new ArrayDeque<>(List.of(new Path(candidate, 0, getConfirmedSequence(candidate))));
        while (!paths.isEmpty()) {
            Path path = paths.remove();
            for (Map.Entry<LockId, Long> awaited : path.last.firstSequences.entrySet()) {
                long fromSequence = Math.max(path.fromSequence, awaited.getValue());
                if (fromSequence > path.toSequence) {
                    continue;
                }
                if (candidate.report.heldLocks().contains(awaited.getKey())) {
                    return true;
                }
                for (UUID holderId : waitIdsByHeldLock.get(awaited.getKey())) {
                    Wait holder = requireNonNull(waits.get(holderId));
                    boolean isBetterVictim =
                            holder.report.isAbortable() && VICTIM_ORDER.compare(holder.report, candidate.report) > 0;
                    if (!isBetterVictim && visitedIds.add(holderId)) {
                        paths.add(new Path(
                                holder, fromSequence, Math.min(path.toSequence, getConfirmedSequence(holder))));
                    }
                }
            }
        }
        return false;
    }

    /** Returns a sequence after which {@code wait} was still as reported, or 0. */
    private long getConfirmedSequence(Wait wait) {
        long previousSequence = wait.report.previousSequence();
        return previousSequence > initialSequence && previousSequence <= sequence ? previousSequence : 0;
    }

    private @Nullable Wait removeWait(UUID waitId) {
        Wait removed = waits.remove(waitId);
        if (removed != null) {
            removed.report.heldLocks().forEach(lock -> waitIdsByHeldLock.remove(lock, waitId));
        }
        return removed;
    }
}
