package io.lockstep.protocol.stream;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** The highest of the watermarks that the replicas of a producer have sent for the same streams. */
final class CombinedWatermark extends Watermark {
    private final List<Watermark> sources;
    private final Runnable sourceListener = this::followSources;
    private final Set<Subscription> followers = new LinkedHashSet<>();
    private long cutAtLastTick = Long.MIN_VALUE;

    CombinedWatermark(List<Watermark> sources) {
        this.sources = sources;
        sources.forEach(source -> source.addListener(sourceListener));
        followSources();
    }

    Set<Subscription> followers() {
        return followers;
    }

    /** Returns whether the cut has changed since the last call. */
    boolean pollProgress() {
        boolean hasAdvanced = getCut() > cutAtLastTick;
        cutAtLastTick = getCut();
        return hasAdvanced;
    }

    /** Stops following the sources and returns true, unless a subscription follows this watermark. */
    boolean closeIfUnused() {
        if (followers.isEmpty()) {
            sources.forEach(source -> source.removeListener(sourceListener));
        }
        return followers.isEmpty();
    }

    private void followSources() {
        for (int i = 0; i < sources.size(); i++) {
            advanceTo(sources.get(i).getCut());
        }
    }
}
