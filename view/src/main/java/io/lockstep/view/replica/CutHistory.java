package io.lockstep.view.replica;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.lockstep.protocol.cluster.ReplicaProgress;
import io.lockstep.protocol.view.ViewMessage;
import io.lockstep.runtime.Address;
import io.lockstep.view.table.IndexTables;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.stream.Stream;

/** Decides which cuts the replicas of a node retain, from the recent progress of the cluster and from leased pins. */
public final class CutHistory {
    public static final long TICK_NANOS = MILLISECONDS.toNanos(100);
    private static final int HISTORY_TICKS = 10;
    private static final int MAX_STALL_TICKS = 10;

    /** Forwarding costs more than reading, so a replica that is merely overloaded keeps its reads for longer. */
    private static final int MAX_LAG_TICKS = 50;

    private record Lease(ViewMessage.PinCuts pins, long renewedNanos) {}

    /** The latest cut at each of the recent ticks, newest first. */
    private final long[] recentCuts = new long[MAX_LAG_TICKS + 1];

    private final Map<Address, Lease> leases = new LinkedHashMap<>();
    private long[] localPins = {};
    private long[] pinnedCuts = {};
    private long heldBackCut = Long.MAX_VALUE;

    public CutHistory(long latestCut) {
        Arrays.fill(recentCuts, latestCut);
    }

    public void onTick(long latestCut, long nowNanos) {
        System.arraycopy(recentCuts, 0, recentCuts, 1, MAX_LAG_TICKS);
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
     * Keeps the cuts from {@code cut} on, as far as they are under 5 s old, for sessions that also read a lagging replica.
     * {@link Long#MAX_VALUE} lets the previous value stand until it has that age, because those sessions may be waiting.
     */
    public void setHeldBackCut(long cut) {
        if (cut != Long.MAX_VALUE || heldBackCut < recentCuts[MAX_LAG_TICKS]) {
            heldBackCut = Math.max(cut, recentCuts[MAX_LAG_TICKS]);
        }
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
            if (tables.getRetention().contains(pinnedCuts[i])) {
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
     */
    Runnable createRetentionTask(IndexTables tables) {
        ArrayDeque<Long> readableCuts = new ArrayDeque<>();
        return () -> {
            readableCuts.add(Math.min(tables.getPublishedCut(), recentCuts[0]));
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
