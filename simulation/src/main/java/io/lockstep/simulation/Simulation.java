package io.lockstep.simulation;

import com.google.common.math.LongMath;
import io.lockstep.runtime.Cancellable;
import io.lockstep.runtime.work.WorkMeter;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * A cluster of machines on one thread, in virtual time. The seed determines every delay and fault, so it replays a run.
 *
 * <p>An exception that escapes a task propagates out of the {@code run} methods.
 */
public final class Simulation {
    private final PriorityQueue<Event> events = new PriorityQueue<>();
    private final Map<Integer, SimulatedNode> nodes = new TreeMap<>();
    private final Map<Integer, SimulatedNode> replacedNodes = new TreeMap<>();
    private final long seed;
    private final SplittableRandom random;
    private final SimulatedNetwork network;
    private long nowNanos;
    private long eventCount;
    private long traceHash;
    private long blockingWorkUnits;
    private long maxEventWorkUnits;

    public Simulation(long seed) {
        this.seed = seed;
        this.random = new SplittableRandom(seed);
        this.network = new SimulatedNetwork(this);
    }

    public RandomGenerator random() {
        return random;
    }

    public SimulatedNetwork network() {
        return network;
    }

    public long nowNanos() {
        return nowNanos;
    }

    public long eventCount() {
        return eventCount;
    }

    /** Returns the most {@link WorkMeter} units that one event has used on its loop since the previous call. */
    public long takeMaxEventWorkUnits() {
        long unitCount = maxEventWorkUnits;
        maxEventWorkUnits = 0;
        return unitCount;
    }

    /** Returns a digest of all event times and network bytes so far. Two runs of one seed must agree on it. */
    public long traceHash() {
        return traceHash;
    }

    /** Returns the machine {@code nodeId}, which is created stopped and with an empty disk on first use. */
    public SimulatedNode node(int nodeId) {
        return nodes.computeIfAbsent(nodeId, id -> new SimulatedNode(this, id, 0));
    }

    /**
     * Gives {@code nodeId} a new, stopped machine with an empty disk, and returns the old one. That keeps running, cut off
     * until {@link SimulatedNetwork#connectReplacedNode}. A machine that was replaced earlier is switched off.
     */
    public SimulatedNode replaceNode(int nodeId) {
        SimulatedNode replaced = node(nodeId);
        nodes.put(nodeId, replaced.createReplacement());
        network.connectReplacedNode(nodeId, List.of());
        SimulatedNode earlier = replacedNodes.put(nodeId, replaced);
        if (earlier != null) {
            earlier.crash();
        }
        return replaced;
    }

    /** Returns the machine that {@link #replaceNode} replaced, while a process runs on it. */
    @Nullable
    SimulatedNode findReplacedNode(int nodeId) {
        SimulatedNode replaced = replacedNodes.get(nodeId);
        return replaced != null && replaced.isRunning() ? replaced : null;
    }

    /** Schedules a task that belongs to no node. Tasks with equal times run in the order of scheduling. */
    public Cancellable schedule(long delayNanos, Runnable task) {
        Event event = new Event(LongMath.saturatedAdd(nowNanos, Math.max(0, delayNanos)), eventCount++, task);
        events.add(event);
        return event;
    }

    public void runFor(Duration duration) {
        tryRunUntil(() -> false, duration);
    }

    /** Runs until {@code condition} holds, and fails if {@code timeout} of virtual time passes first. */
    public void runUntil(BooleanSupplier condition, Duration timeout) {
        if (!tryRunUntil(condition, timeout)) {
            throw new AssertionError("condition still false after timeout " + timeout + " with seed " + seed);
        }
    }

    /** Returns whether {@code condition}, which is tested after every event, held within {@code timeout}. */
    public boolean tryRunUntil(BooleanSupplier condition, Duration timeout) {
        long deadlineNanos = nowNanos + timeout.toNanos();
        while (!condition.getAsBoolean()) {
            Event event = events.peek();
            if (event == null || event.timeNanos > deadlineNanos) {
                nowNanos = deadlineNanos;
                return false;
            }
            events.remove();
            if (event.task != null) {
                nowNanos = event.timeNanos;
                addToTrace(nowNanos);
                long startUnits = getLoopWorkUnits();
                event.task.run();
                maxEventWorkUnits = Math.max(maxEventWorkUnits, getLoopWorkUnits() - startUnits);
            }
        }
        return true;
    }

    /** Returns true with {@code probability}. */
    public boolean drawBoolean(double probability) {
        return probability > 0 && random.nextDouble() < probability;
    }

    public <T> T drawElement(List<T> elements) {
        return elements.get(random.nextInt(elements.size()));
    }

    /** Excludes work that a real node does on a blocking thread from {@link #takeMaxEventWorkUnits}. */
    void addBlockingWork(long unitCount) {
        blockingWorkUnits += unitCount;
    }

    private long getLoopWorkUnits() {
        return WorkMeter.getCurrent().getTotalUnits() - blockingWorkUnits;
    }

    void addToTrace(long value) {
        traceHash = Long.rotateLeft(traceHash ^ value, 27) * 0x9E3779B97F4A7C15L;
    }

    private static final class Event implements Comparable<Event>, Cancellable {
        final long timeNanos;
        final long sequence;

        @Nullable
        Runnable task;

        Event(long timeNanos, long sequence, Runnable task) {
            this.timeNanos = timeNanos;
            this.sequence = sequence;
            this.task = task;
        }

        @Override
        public int compareTo(Event other) {
            return timeNanos != other.timeNanos
                    ? Long.compare(timeNanos, other.timeNanos)
                    : Long.compare(sequence, other.sequence);
        }

        @Override
        public void cancel() {
            task = null;
        }
    }

    List<SimulatedNode> listNodes() {
        return List.copyOf(nodes.values());
    }
}
