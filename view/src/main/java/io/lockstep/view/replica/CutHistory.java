package io.lockstep.view.replica;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.lockstep.protocol.cluster.ReplicaProgress;
import io.lockstep.protocol.view.LagPolicy;
import io.lockstep.protocol.view.ViewMessage;
import io.lockstep.runtime.Address;
import io.lockstep.view.table.IndexTables;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.LongSupplier;
import java.util.stream.Stream;

/** Decides which cuts the replicas of a node retain, from the recent progress of the cluster and from leased pins. */
public final class CutHistory {
    public static final long TICK_NANOS = MILLISECONDS.toNanos(100);
    /**
     * A replica that lags by more holds back no read, because a hot key costs more to read at an older cut. By then all replicas refuse
     * the reads that would wait for it.
     */
    public static final long MAX_HOLD_BACK_MICROS =
            NANOSECONDS.toMicros(LagPolicy.MIN_FAR_LAG_NANOS + SECONDS.toNanos(1));

    private static final int HOLD_BACK_TICKS = (int) (MICROSECONDS.toNanos(MAX_HOLD_BACK_MICROS) / TICK_NANOS) + 2;
    private static final int HISTORY_TICKS = 10;
    private static final int MAX_STALL_TICKS = 10;

    /** Forwarding costs more than reading, so a replica that is merely overloaded keeps its reads for longer. */
    private static final int MAX_LAG_TICKS = 50;

    private record Lease(ViewMessage.PinCuts pins, long renewedNanos) {}

    /** The latest cut at each of the recent ticks, newest first. */
    private final long[] recentCuts = new long[Math.max(MAX_LAG_TICKS, HOLD_BACK_TICKS) + 1];

    private final Map<Address, Lease> leases = new LinkedHashMap<>();
    private long[] localPins = {};
    private long[] pinnedCuts = {};
    private long heldBackCut = Long.MAX_VALUE;

    public CutHistory(long latestCut) {
        Arrays.fill(recentCuts, latestCut);
    }

    public void onTick(long latestCut, long nowNanos) {
        System.arraycopy(recentCuts, 0, recentCuts, 1, recentCuts.length - 1);
        recentCuts[0] = latestCut;
        if (leases.values().removeIf(lease -> nowNanos - lease.renewedNanos() > ViewMessage.PinCuts.LEASE_NANOS)) {
            collectPinnedCuts();
        }
    }

    /** Replaces the cuts that running reads of this node need. */
    public void setLocalPins(long[] cuts) {
        if (!Arrays.equals(localPins, cuts)) {
            localPins = cuts;
            collectPinnedCuts();
        }
    }

    /**
     * Keeps the cuts from {@code cut} on, for about {@link #MAX_HOLD_BACK_MICROS} at most, for sessions that also read a lagging replica.
     * That must not depend on their reads here, because they may be waiting for it on another node.
     */
    public void setHeldBackCut(long cut) {
        heldBackCut = Math.max(cut, recentCuts[HOLD_BACK_TICKS]);
    }

    public void onPinCuts(Address sender, ViewMessage.PinCuts pins, long nowNanos) {
        Lease previous = leases.get(sender);
        if (previous == null || previous.pins().sequence() < pins.sequence()) {
            leases.put(sender, new Lease(pins, nowNanos));
            if (previous == null || !Arrays.equals(previous.pins().cuts(), pins.cuts())) {
                collectPinnedCuts();
            }
        }
    }

    /** Returns the oldest pinned cut from {@code firstCut} on that {@code tables} can serve, or {@link ReplicaProgress#NO_PIN}. */
    long findOldestPinnedCut(IndexTables tables, long firstCut) {
        int index = Arrays.binarySearch(pinnedCuts, firstCut);
        for (int i = index >= 0 ? index : -index - 1;
                i < pinnedCuts.length && pinnedCuts[i] <= tables.getPublishedCut();
                i++) {
            if (tables.retainsCut(pinnedCuts[i])) {
                return pinnedCuts[i];
            }
        }
        return ReplicaProgress.NO_PIN;
    }

    boolean isLagging(long cut, int ticksWithoutProgress) {
        return cut < recentCuts[ticksWithoutProgress >= MAX_STALL_TICKS ? MAX_STALL_TICKS : MAX_LAG_TICKS];
    }

    /**
     * Returns the task that, on each tick, lets {@code tables} discard the cuts that are neither recent nor pinned. A cut is
     * recent for a fixed time after it was last the newest readable one, so that a reader can pin it even if the replica lags.
     * {@code newestReadableCut} is that of the slowest index that reads the tables.
     */
    Runnable createRetentionTask(IndexTables tables, LongSupplier newestReadableCut) {
        ArrayDeque<Long> readableCuts = new ArrayDeque<>();
        return () -> {
            readableCuts.add(Math.min(newestReadableCut.getAsLong(), recentCuts[0]));
            long horizon = readableCuts.size() > HISTORY_TICKS ? readableCuts.remove() : 0;
            tables.setRetention(tables.getRetention().advanceTo(Math.min(horizon, heldBackCut), pinnedCuts));
        };
    }

    /** Lets {@code tables}, which have served no read yet, keep no history on their way to {@code cut}, unless it is recent or pinned. */
    void skipUnreadCuts(IndexTables tables, long cut) {
        tables.setRetention(tables.getRetention().advanceTo(Math.min(cut, recentCuts[HISTORY_TICKS]), pinnedCuts));
    }

    private void collectPinnedCuts() {
        pinnedCuts = Stream.concat(
                        leases.values().stream().map(lease -> lease.pins().cuts()), Stream.of(localPins))
                .flatMapToLong(Arrays::stream)
                .distinct()
                .sorted()
                .toArray();
    }
}
