package io.lockstep.protocol.stream;

import java.util.LinkedHashSet;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;

/**
 * Admits large frames of exchanges beyond a subscriber's memory, one at a time. A stage reads its streams in a fixed
 * order, so the queued frames may all wait for a refused one. A frame that its consumer demands waits for no other.
 */
final class FrameDemands {
    /** The subscriptions that have refused a demanded frame, in arrival order. */
    private final SequencedSet<Subscription> waiting = new LinkedHashSet<>();

    /** The subscription whose admitted frame is still queued. */
    private @Nullable Subscription admitted;

    private boolean isFrameRequested;

    void add(Subscription subscription) {
        waiting.add(subscription);
        requestNextFrame();
    }

    boolean tryAdmit(Subscription subscription) {
        if (admitted != null) {
            return false;
        }
        admitted = subscription;
        isFrameRequested = false;
        return true;
    }

    /** Follows the removal of a frame from {@code subscription}. */
    void release(Subscription subscription) {
        if (subscription.equals(admitted)) {
            admitted = null;
            requestNextFrame();
        }
    }

    /** Keeps a producer that does not answer from delaying the other streams. */
    void onTick() {
        isFrameRequested = false;
        requestNextFrame();
    }

    private void requestNextFrame() {
        while (admitted == null && !isFrameRequested && !waiting.isEmpty()) {
            isFrameRequested = waiting.removeFirst().tryRequestRefusedFrame();
        }
    }
}
