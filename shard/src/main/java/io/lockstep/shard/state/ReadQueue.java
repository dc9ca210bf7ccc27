package io.lockstep.shard.state;

import io.lockstep.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Callable;
import java.util.function.Consumer;

/** Runs reads of the store off the loop, a few at a time, so that they leave threads for the log's writes. */
public final class ReadQueue {
    private static final int MAX_RUNNING_READS_PER_LANE = 8;
    private static final int MAX_RUNNING_READS_PER_NODE = 12;

    private final EventLoop loop;
    private final int maxRunningReadCount;
    private final Consumer<Exception> onFailure;
    /** Bounded by the admission limits of the callers. */
    private final Queue<Runnable> waitingReads = new ArrayDeque<>();

    private int runningReadCount;

    ReadQueue(EventLoop loop, int maxRunningReadCount, Consumer<Exception> onFailure) {
        this.loop = loop;
        this.maxRunningReadCount = maxRunningReadCount;
        this.onFailure = onFailure;
    }

    /** Creates a queue with its share of the threads of a node that has {@code laneCount} shard lanes. */
    static ReadQueue createForLane(EventLoop loop, int laneCount, Consumer<Exception> onFailure) {
        return new ReadQueue(
                loop, Math.clamp(MAX_RUNNING_READS_PER_NODE / laneCount, 1, MAX_RUNNING_READS_PER_LANE), onFailure);
    }

    public <T> void submit(Callable<T> read, Consumer<T> callback) {
        startOrEnqueue(() -> loop.runBlocking(read, result -> finishRead(result, callback), onFailure));
    }

    /** Like {@link #submit}, at a priority that leaves the CPU to short requests. */
    public <T> void submitLong(Callable<T> read, Consumer<T> callback) {
        startOrEnqueue(() -> loop.runInBackground(read, result -> finishRead(result, callback), onFailure));
    }

    private void startOrEnqueue(Runnable start) {
        if (runningReadCount == maxRunningReadCount) {
            waitingReads.add(start);
        } else {
            runningReadCount++;
            start.run();
        }
    }

    private <T> void finishRead(T result, Consumer<T> callback) {
        runningReadCount--;
        if (!waitingReads.isEmpty()) {
            startOrEnqueue(waitingReads.remove());
        }
        callback.accept(result);
    }
}
