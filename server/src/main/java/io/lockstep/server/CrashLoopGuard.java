package io.lockstep.server;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.lockstep.protocol.Service;
import io.lockstep.protocol.cluster.ClusterView;
import io.lockstep.protocol.cluster.Dataflow;
import io.lockstep.protocol.cluster.DataflowDefinition;
import io.lockstep.protocol.cluster.ReplicaAdmission;
import io.lockstep.protocol.cluster.ReplicaFailures;
import io.lockstep.protocol.cluster.ReplicaProgress;
import io.lockstep.runtime.Disk;
import io.lockstep.runtime.EventLoop;
import io.lockstep.runtime.NodeRuntime;
import io.lockstep.runtime.codec.RecordFiles;
import io.lockstep.sql.SqlError;
import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps an index that ends the process, for example by exhausting the heap, from doing so at every start.
 *
 * <p>A start has failed if the process ends without a shutdown before its replicas have caught up. After several failed
 * starts in a row, indexes are admitted one at a time, and each is durably listed as a suspect until it has caught up.
 * One that is listed at several crashes is quarantined, for longer each time. Without the cause of a crash, a node that
 * is killed repeatedly looks the same, so the first measures cost only time. After its quarantine, an index is admitted only
 * when it has a dataflow to run, and delays the next only while that runs. See journal/bugs/views/crash-loops.md.
 */
final class CrashLoopGuard implements ReplicaAdmission {
    private static final Logger LOG = LoggerFactory.getLogger(CrashLoopGuard.class);
    private static final String DIRECTORY = "crashes";
    private static final String FILE_NAME = "history";
    private static final long TICK_NANOS = MILLISECONDS.toNanos(50);
    private static final int MAX_FAILED_START_COUNT = 3;
    private static final int QUARANTINE_CRASH_COUNT = 2;

    /** Quadruples with each further crash. */
    private static final long MIN_QUARANTINE_NANOS = SECONDS.toNanos(5);

    private static final long MAX_QUARANTINE_NANOS = MINUTES.toNanos(360);

    /** How long the process must outlive an index's catching up before that index is cleared. */
    private static final long STABLE_NANOS = SECONDS.toNanos(3);

    /** How long an index that has not caught up delays the next. */
    private static final long ADMISSION_TIMEOUT_NANOS = SECONDS.toNanos(1);

    /** Replaces {@link #ADMISSION_TIMEOUT_NANOS} after a quarantine has not helped, and includes {@link #STABLE_NANOS}. */
    private static final long ISOLATION_TIMEOUT_NANOS = SECONDS.toNanos(30);

    /** The stored record. {@code crashCounts} tells, by index id, at how many crashes an index was a suspect. */
    record History(int failedStartCount, List<Integer> suspectIndexIds, Map<Integer, Integer> crashCounts) {
        static final History EMPTY = new History(0, List.of(), Map.of());
    }

    /** An admitted index that has not been cleared. */
    private static final class Suspect {
        final long targetCut;
        final long admissionNanos;
        long lastLagNanos;

        /** Like {@link #lastLagNanos}, without the dataflows that stay quarantined. */
        long lastRunningLagNanos;

        Suspect(long targetCut, long nowNanos) {
            this.targetCut = targetCut;
            admissionNanos = nowNanos;
            lastLagNanos = nowNanos;
            lastRunningLagNanos = nowNanos;
        }
    }

    private final NodeRuntime runtime;
    private final EventLoop loop;
    private final ClusterView cluster;
    private final long startNanos;
    private final Supplier<List<ReplicaProgress>> localProgress;
    private final List<Runnable> listeners = new CopyOnWriteArrayList<>();
    private final Map<Integer, Decision> decisionsByIndexId = new ConcurrentHashMap<>();
    /** Dataflows that stay quarantined while a rebuild replaces them, because they would replay the fatal input. */
    private final Map<Long, Decision> decisionsByDataflowId = new ConcurrentHashMap<>();

    private final Map<Integer, Suspect> suspectsByIndexId = new TreeMap<>();
    private final Map<Integer, Integer> crashCounts;

    /** Whether indexes need no admission unless they have a crash count. */
    private volatile boolean admitsByDefault;

    private History storedHistory;
    private int failedStartCount;
    private boolean isWriting;
    private boolean isShuttingDown;

    /** Records the start, which blocks. */
    CrashLoopGuard(NodeRuntime runtime, ClusterView cluster, Supplier<List<ReplicaProgress>> localProgress) {
        this.runtime = runtime;
        this.cluster = cluster;
        this.localProgress = localProgress;
        loop = runtime.loop(Service.CONTROLLER.lane());
        startNanos = loop.nowNanos();
        History previous = readHistory(runtime.disk());
        crashCounts = new TreeMap<>(previous.crashCounts());
        previous.suspectIndexIds().forEach(indexId -> crashCounts.merge(indexId, 1, Integer::sum));
        crashCounts.keySet().retainAll(listLocalIndexIds().toList());
        crashCounts.forEach(
                (indexId, crashCount) -> decisionsByIndexId.put(indexId, createInitialDecision(indexId, crashCount)));
        admitsByDefault = previous.failedStartCount() < MAX_FAILED_START_COUNT;
        if (admitsByDefault) {
            listLocalIndexIds().filter(this::isAdmitted).forEach(this::addSuspect);
        } else {
            LOG.warn("The last {} starts failed, so views are loaded one at a time", previous.failedStartCount());
        }
        failedStartCount = previous.failedStartCount() + 1;
        storedHistory = writeHistory(runtime.disk(), createHistory());
        loop.execute(() -> loop.schedule(TICK_NANOS, this::onTick));
    }

    @Override
    public Decision getDecision(DataflowDefinition definition) {
        Decision decision = getIndexDecision(definition.indexId());
        return decisionsByDataflowId.getOrDefault(definition.id(), decision);
    }

    @Override
    public void addListener(Executor listenerLoop, Runnable listener) {
        listeners.add(() -> listenerLoop.execute(listener));
    }

    /** Records that the end of this process is no crash. Thread-safe. */
    void recordShutdown() {
        loop.execute(() -> {
            isShuttingDown = true;
            storeHistory();
        });
    }

    private Decision getIndexDecision(int indexId) {
        return decisionsByIndexId.getOrDefault(indexId, admitsByDefault ? new Run() : new Wait());
    }

    private boolean isAdmitted(int indexId) {
        return getIndexDecision(indexId) instanceof Run;
    }

    private static Decision createInitialDecision(int indexId, int crashCount) {
        if (crashCount < QUARANTINE_CRASH_COUNT) {
            return new Wait();
        }
        String reason = "the node crashed %d times while the replica caught up, so it is quarantined for %d s"
                .formatted(crashCount, NANOSECONDS.toSeconds(computeQuarantineNanos(crashCount)));
        LOG.error("Dropping the replicas of the view or index with OID {}: {}", indexId, reason);
        return new Quarantine(ReplicaFailures.create(reason));
    }

    private static long computeQuarantineNanos(int crashCount) {
        return crashCount < QUARANTINE_CRASH_COUNT
                ? 0
                : (long) Math.min(
                        (double) MAX_QUARANTINE_NANOS,
                        MIN_QUARANTINE_NANOS * Math.pow(4, crashCount - QUARANTINE_CRASH_COUNT));
    }

    private void onTick() {
        long nowNanos = loop.nowNanos();
        clearStableSuspects(nowNanos);
        crashCounts.forEach((indexId, crashCount) -> {
            if (nowNanos - startNanos >= computeQuarantineNanos(crashCount)) {
                endQuarantine(indexId);
            }
        });
        if (decisionsByDataflowId.keySet().removeIf(this::canResume)) {
            listeners.forEach(Runnable::run);
        }
        Optional<Integer> nextIndexId = listLocalDataflows()
                .filter(dataflow ->
                        !decisionsByDataflowId.containsKey(dataflow.id()) || hasRecoveredElsewhere(dataflow))
                .map(Dataflow::indexId)
                .filter(indexId -> getIndexDecision(indexId) instanceof Wait && !suspectsByIndexId.containsKey(indexId))
                .min(Comparator.comparingInt(this::getCrashCount).thenComparingInt(indexId -> indexId));
        if (nextIndexId.isEmpty() && suspectsByIndexId.isEmpty()) {
            failedStartCount = 0;
            if (!admitsByDefault) {
                admitsByDefault = true;
                listeners.forEach(Runnable::run);
            }
        } else if (!isWriting
                && suspectsByIndexId.entrySet().stream()
                        .noneMatch(suspect -> delaysNextAdmission(suspect.getKey(), suspect.getValue(), nowNanos))) {
            nextIndexId.ifPresent(this::addSuspect);
        }
        storeHistory();
        if (failedStartCount > 0 || !crashCounts.isEmpty()) {
            loop.schedule(TICK_NANOS, this::onTick);
        }
    }

    /** Later dataflows of the index wait for its admission. A failure would lengthen the backoff of their build. */
    private void endQuarantine(int indexId) {
        if (getIndexDecision(indexId) instanceof Quarantine quarantine) {
            cluster.metadata().dataflows().values().stream()
                    .filter(dataflow -> dataflow.indexId() == indexId)
                    .forEach(dataflow -> decisionsByDataflowId.put(dataflow.id(), quarantine));
            decisionsByIndexId.put(indexId, new Wait());
        }
    }

    private boolean canResume(long dataflowId) {
        Dataflow dataflow = cluster.metadata().dataflows().get(dataflowId);
        return dataflow != null && isAdmitted(dataflow.indexId()) && hasRecoveredElsewhere(dataflow);
    }

    private boolean hasRecoveredElsewhere(Dataflow dataflow) {
        return dataflow.state() == Dataflow.State.ACTIVE
                && !cluster.viewBacklog().failures().containsKey(dataflow.id());
    }

    private void addSuspect(int indexId) {
        suspectsByIndexId.put(indexId, new Suspect(cluster.latestCut().number(), loop.nowNanos()));
    }

    private void clearStableSuspects(long nowNanos) {
        if (suspectsByIndexId.isEmpty()) {
            return;
        }
        Map<Long, Dataflow> dataflows = cluster.metadata().dataflows();
        Map<Long, SqlError> failures = cluster.viewBacklog().failures();
        for (ReplicaProgress replica : localProgress.get()) {
            Dataflow dataflow = dataflows.get(replica.dataflowId());
            Suspect suspect = dataflow == null ? null : suspectsByIndexId.get(dataflow.indexId());
            // After a quarantine, only the rebuild shows whether the cause is gone.
            if (dataflow != null
                    && suspect != null
                    && replica.appliedCut() < suspect.targetCut
                    && !isRetiredInQuarantine(dataflow)
                    && (!failures.containsKey(dataflow.id()) || getCrashCount(dataflow.indexId()) > 0)) {
                suspect.lastLagNanos = nowNanos;
                if (!decisionsByDataflowId.containsKey(dataflow.id())) {
                    suspect.lastRunningLagNanos = nowNanos;
                }
            }
        }
        for (int indexId : List.copyOf(suspectsByIndexId.keySet())) {
            if (isAdmitted(indexId)
                    && nowNanos - requireNonNull(suspectsByIndexId.get(indexId)).lastLagNanos >= STABLE_NANOS) {
                suspectsByIndexId.remove(indexId);
                crashCounts.remove(indexId);
            }
        }
    }

    /** Such a dataflow does not run, so it neither catches up nor causes a crash. */
    private boolean isRetiredInQuarantine(Dataflow dataflow) {
        return dataflow.state() == Dataflow.State.RETIRED && decisionsByDataflowId.containsKey(dataflow.id());
    }

    private boolean delaysNextAdmission(int indexId, Suspect suspect, long nowNanos) {
        long elapsedNanos = nowNanos - suspect.admissionNanos;
        return getCrashCount(indexId) > QUARANTINE_CRASH_COUNT
                ? elapsedNanos < ISOLATION_TIMEOUT_NANOS && nowNanos - suspect.lastRunningLagNanos < STABLE_NANOS
                : elapsedNanos < ADMISSION_TIMEOUT_NANOS && suspect.lastLagNanos == nowNanos;
    }

    private int getCrashCount(int indexId) {
        return crashCounts.getOrDefault(indexId, 0);
    }

    private Stream<Integer> listLocalIndexIds() {
        return listLocalDataflows().map(Dataflow::indexId);
    }

    private Stream<Dataflow> listLocalDataflows() {
        return cluster.metadata().dataflows().values().stream()
                .filter(dataflow -> Stream.concat(dataflow.projectorNodeIds().stream(), dataflow.viewNodeIds().stream())
                        .anyMatch(nodeIds -> nodeIds.contains(runtime.nodeId())));
    }

    /** Indexes that started all at once are not blamed for a crash. */
    private History createHistory() {
        List<Integer> suspectIndexIds = suspectsByIndexId.keySet().stream()
                .filter(indexId -> !isShuttingDown && (!admitsByDefault || getCrashCount(indexId) > 0))
                .toList();
        return new History(isShuttingDown ? 0 : failedStartCount, suspectIndexIds, new TreeMap<>(crashCounts));
    }

    /** Writes the history if it has changed, and then lets the suspects that it lists run. */
    private void storeHistory() {
        History history = createHistory();
        if (isWriting || history.equals(storedHistory)) {
            return;
        }
        isWriting = true;
        loop.runBlocking(
                () -> writeHistory(runtime.disk(), history),
                written -> {
                    isWriting = false;
                    storedHistory = written;
                    written.suspectIndexIds().forEach(indexId -> decisionsByIndexId.put(indexId, new Run()));
                    listeners.forEach(Runnable::run);
                    storeHistory();
                },
                runtime::halt);
    }

    private static History readHistory(Disk disk) {
        try {
            return Objects.requireNonNullElse(
                    RecordFiles.read(disk, DIRECTORY, FILE_NAME, History.class), History.EMPTY);
        } catch (IOException e) {
            LOG.warn("Cannot read {}/{}", DIRECTORY, FILE_NAME, e);
            return History.EMPTY;
        }
    }

    /** Returns {@code history} even if the write fails, because a full disk must not keep the views from running. */
    private static History writeHistory(Disk disk, History history) {
        try {
            RecordFiles.write(disk, DIRECTORY + "/" + FILE_NAME, History.class, history);
        } catch (IOException e) {
            LOG.warn("Cannot write {}/{}", DIRECTORY, FILE_NAME, e);
        }
        return history;
    }
}
