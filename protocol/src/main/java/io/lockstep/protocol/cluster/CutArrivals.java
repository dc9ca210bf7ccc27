package io.lockstep.protocol.cluster;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.lockstep.runtime.EventLoop;
import io.lockstep.runtime.WriteStage;
import io.micrometer.core.instrument.Timer;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/** When the recent cuts reached this node, by {@link EventLoop#nowNanos}. Thread-safe. */
public final class CutArrivals {
    private record Arrival(long cutNumber, long nanos) {}

    private final AtomicReferenceArray<Arrival> arrivals =
            new AtomicReferenceArray<>(MutableClusterView.RECENT_CUT_COUNT);

    public void recordArrival(long cutNumber, long nowNanos) {
        arrivals.set(computeSlot(cutNumber), new Arrival(cutNumber, nowNanos));
    }

    /** Returns null for a cut that has not arrived or is no longer recent. */
    public @Nullable Long findArrivalNanos(long cutNumber) {
        Arrival arrival = arrivals.get(computeSlot(cutNumber));
        return arrival != null && arrival.cutNumber() == cutNumber ? arrival.nanos() : null;
    }

    /** Records the time since the arrival of {@code cutNumber} in {@code timer}, if that cut is sampled. */
    public void recordAge(Timer timer, long cutNumber, EventLoop loop) {
        Long arrivalNanos = WriteStage.isSampled(cutNumber) ? findArrivalNanos(cutNumber) : null;
        if (arrivalNanos != null) {
            timer.record(loop.nowNanos() - arrivalNanos, NANOSECONDS);
        }
    }

    private static int computeSlot(long cutNumber) {
        return Math.floorMod(cutNumber, MutableClusterView.RECENT_CUT_COUNT);
    }
}
