package io.lockstep.shard.scan;

import java.util.LinkedHashMap;
import java.util.function.Consumer;

/**
 * Lets the pinned states of one replica read long parts of its log one page at a time. Hundreds of dataflows that have lost
 * their state pin their start cuts at once, and that many pages would not fit the heap.
 */
final class UndoReadQueue<K> {
    /** A read receives the task that it runs when it no longer holds its page. */
    private final LinkedHashMap<K, Consumer<Runnable>> waitingReads = new LinkedHashMap<>();

    private boolean isReading;

    void submit(K owner, Consumer<Runnable> read) {
        waitingReads.put(owner, read);
        if (!isReading) {
            startNextRead();
        }
    }

    /** Removes the read of {@code owner}, unless it has started. */
    void cancel(K owner) {
        waitingReads.remove(owner);
    }

    private void startNextRead() {
        isReading = !waitingReads.isEmpty();
        if (isReading) {
            waitingReads.pollFirstEntry().getValue().accept(this::startNextRead);
        }
    }
}
