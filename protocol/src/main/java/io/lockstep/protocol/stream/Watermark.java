package io.lockstep.protocol.stream;

import java.util.LinkedHashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The progress that streams from one producer share. Every subscription that follows it has received all its frames up to
 * {@link #getCut}, so a cut without changes needs no frame.
 */
public sealed class Watermark permits CombinedWatermark {
    private final Set<Runnable> listeners = new LinkedHashSet<>();

    /** A copy of {@link #listeners}, which they may change while they run. Null after a change. */
    private Runnable @Nullable [] listenerArray;

    private volatile long cut = Long.MIN_VALUE;

    Watermark() {}

    /** Thread-safe. */
    public long getCut() {
        return cut;
    }

    /** Runs {@code listener} on the subscriber's event loop whenever the cut has advanced. */
    public void addListener(Runnable listener) {
        if (listeners.add(listener)) {
            listenerArray = null;
        }
    }

    public void removeListener(Runnable listener) {
        if (listeners.remove(listener)) {
            listenerArray = null;
        }
    }

    boolean hasListeners() {
        return !listeners.isEmpty();
    }

    void advanceTo(long newCut) {
        if (newCut <= cut) {
            return;
        }
        cut = newCut;
        Runnable[] notified = listenerArray != null ? listenerArray : listeners.toArray(Runnable[]::new);
        listenerArray = notified;
        for (Runnable listener : notified) {
            listener.run();
        }
    }
}
