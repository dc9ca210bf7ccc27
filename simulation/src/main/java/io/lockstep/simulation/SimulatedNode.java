package io.lockstep.simulation;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MICROSECONDS;

import io.lockstep.storage.StateStoreFactory;
import java.time.Duration;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A machine: a disk and state stores that outlive the one process that may be running on it. */
public final class SimulatedNode {
    private static final int DEFAULT_LOOP_COUNT = 3;
    private static final long DEFAULT_MAX_BLOCKING_NANOS = MICROSECONDS.toNanos(500);

    private final Simulation simulation;
    private final int nodeId;
    private final int replacementCount;
    private final SimulatedDisk disk;
    private final SimulatedStateStores stateStores;
    private @Nullable SimulatedProcess process;
    private Consumer<Throwable> haltHandler;
    private boolean isRefusingConnections;
    private long wallClockOffsetMicros;
    private long maxBlockingNanos = DEFAULT_MAX_BLOCKING_NANOS;

    /** The durable content of a machine at one instant. */
    public static final class StorageImage {
        public static final StorageImage EMPTY = new StorageImage(Map.of(), Map.of());

        private final Map<String, byte[]> files;
        private final Map<String, ImmutableByteMap> stores;

        private StorageImage(Map<String, byte[]> files, Map<String, ImmutableByteMap> stores) {
            this.files = files;
            this.stores = stores;
        }
    }

    SimulatedNode(Simulation simulation, int nodeId, int replacementCount) {
        this.replacementCount = replacementCount;
        this.simulation = simulation;
        this.nodeId = nodeId;
        this.disk = new SimulatedDisk(simulation.random());
        this.stateStores = new SimulatedStateStores(disk);
        this.haltHandler = cause -> {
            throw new AssertionError("node " + nodeId + " halted", cause);
        };
    }

    public int nodeId() {
        return nodeId;
    }

    public String getHostName() {
        return "node" + nodeId + (replacementCount == 0 ? "" : "-" + replacementCount) + ".invalid";
    }

    SimulatedNode createReplacement() {
        SimulatedNode replacement = new SimulatedNode(simulation, nodeId, replacementCount + 1);
        replacement.haltHandler = haltHandler;
        return replacement;
    }

    public SimulatedDisk disk() {
        return disk;
    }

    public StateStoreFactory stateStores() {
        return stateStores;
    }

    /** Starts a process. The caller builds the roles on the returned runtime. */
    public SimulatedProcess start() {
        return start(DEFAULT_LOOP_COUNT);
    }

    public SimulatedProcess start(int loopCount) {
        checkState(process == null, "node %s is already running", nodeId);
        process = new SimulatedProcess(simulation, this, loopCount);
        return process;
    }

    public boolean isRunning() {
        return process != null;
    }

    /** Returns the running process. */
    public SimulatedProcess process() {
        return requireNonNull(process, "the node is not running");
    }

    /** Cuts the power: the process ends, and writes that were not synced are dropped or torn. */
    public void crash() {
        endProcess();
        isRefusingConnections = false;
        disk.dropUnsyncedWrites();
    }

    /** Ends the process as SIGKILL does: unsynced file writes stay in the page cache, and memtables are lost. */
    public void kill() {
        if (process != null) {
            isRefusingConnections = true;
            simulation.network().announceStop(this);
        }
        endProcess();
    }

    /** Returns whether the machine runs, but its process has ended. */
    boolean isRefusingConnections() {
        return isRefusingConnections && process == null;
    }

    private void endProcess() {
        SimulatedProcess killed = process;
        process = null;
        if (killed != null) {
            killed.terminate();
        }
        stateStores.dropUnflushedBatches(simulation.random());
    }

    /** Returns what a power loss now would be sure to keep. */
    public StorageImage captureStorage() {
        return new StorageImage(disk.captureFiles(), stateStores.captureStores());
    }

    /** Replaces the storage of a stopped node with an old image, or with {@link StorageImage#EMPTY}. */
    public void restoreStorage(StorageImage image) {
        checkState(process == null, "node %s is running", nodeId);
        disk.restoreFiles(image.files);
        stateStores.restoreStores(image.stores);
    }

    /** Pauses the process, if one is running. */
    public void pauseFor(Duration duration) {
        if (process != null) {
            process.pause();
            simulation.schedule(duration.toNanos(), process::resume);
        }
    }

    /** Delays every event loop, as work does. Unlike a pause, this is no stall of the process. */
    public void occupyLoopsFor(Duration duration) {
        for (int lane = 0; process != null && lane < process.loopCount(); lane++) {
            process.loop(lane).pause();
            simulation.schedule(duration.toNanos(), process.loop(lane)::resume);
        }
    }

    /** Makes the disk slow or full, or fails its next sync, at random. */
    public void injectDiskFault() {
        switch (simulation.random().nextInt(3)) {
            case 0 ->
                setMaxBlockingTime(Duration.ofMillis(1L << simulation.random().nextInt(10)));
            case 1 -> disk.setFull(true);
            default -> disk.setFailNextSync(true);
        }
    }

    /** Makes a quarter of the keys of a random open store unreadable, until the process ends or the faults are cleared. */
    void corruptOpenStateStore() {
        stateStores.corruptOpenStore(simulation.random());
    }

    boolean hasCorruptStateStore() {
        return stateStores.hasCorruptStore();
    }

    public void clearDiskFaults() {
        stateStores.clearCorruption();
        maxBlockingNanos = DEFAULT_MAX_BLOCKING_NANOS;
        disk.setFull(false);
        disk.setFailNextSync(false);
    }

    public void shiftWallClock(Duration offset) {
        wallClockOffsetMicros += MICROSECONDS.convert(offset);
    }

    /** Sets the longest time that blocking work takes, to model a slow disk. */
    public void setMaxBlockingTime(Duration duration) {
        maxBlockingNanos = duration.toNanos();
    }

    /** Sets what runs after {@link NodeRuntime#halt} has killed the process. By default the run fails. */
    public void setHaltHandler(Consumer<Throwable> handler) {
        haltHandler = handler;
    }

    void halt(Throwable cause) {
        kill();
        haltHandler.accept(cause);
    }

    long wallClockOffsetMicros() {
        return wallClockOffsetMicros;
    }

    long maxBlockingNanos() {
        return maxBlockingNanos;
    }
}
