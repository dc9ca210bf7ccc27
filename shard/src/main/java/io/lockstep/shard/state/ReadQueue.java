package io.lockstep.shard.state;

import io.lockstep.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Callable;
import java.util.function.Consumer;

/** Runs reads of the store off the loop, a few at a time, so that they leave threads for the log's writes. */
public final class ReadQueue {
    private static final int MAX_RUNNING_READS = 8;

    private final EventLoop loop;
    private final Consumer<Exception> onFailure;
    /** Bounded by the admission limits of the callers. */
    private final Queue<Runnable> waitingReads = new ArrayDeque<>();

    private int runningReadCount;

    public ReadQueue(EventLoop loop, Consumer<Exception> onFailure) {
        this.loop = loop;
        this.onFailure = onFailure;
    }

    public <T> void submit(Callable<T> read, Consumer<T> callback) {
        if (runningReadCount == MAX_RUNNING_READS) {
            waitingReads.add(() -> submit(read, callback));
            return;
        }
        runningReadCount++;
        loop.runBlocking(
                read,
                result -> {
                    runningReadCount--;
                    if (!waitingReads.isEmpty()) {
                        waitingReads.remove().run();
                    }
                    callback.accept(result);
                },
                onFailure);
    }
}
