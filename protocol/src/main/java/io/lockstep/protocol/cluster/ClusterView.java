package io.lockstep.protocol.cluster;

import io.lockstep.runtime.Cancellable;
import io.lockstep.runtime.EventLoop;
import org.jspecify.annotations.Nullable;

/**
 * This node's copy of the cuts and metadata. Thread-safe. Metadata becomes visible before the cut that needs it, so
 * read the cut first. Roles are created only after the first cut and metadata have arrived.
 */
public interface ClusterView {
    /** Returns the {@link ClusterNode#incarnation} of this process. */
    long incarnation();

    ClusterMetadata metadata();

    Cut latestCut();

    /** Returns a recent cut, or null if it is in the future or needs {@link ControllerClient#fetchCuts}. */
    @Nullable
    Cut findCut(long number);

    CutArrivals cutArrivals();

    ViewBacklog viewBacklog();

    StoredCatalogVersion storedCatalogVersion();

    /**
     * Returns how long before the latest cut the first cut after {@code appliedCut} was made, or {@link Long#MAX_VALUE} if
     * that cut is no longer recent.
     */
    default long computeLagMicros(long appliedCut) {
        Cut latest = latestCut();
        Cut firstUnapplied = appliedCut >= latest.number() ? latest : findCut(appliedCut + 1);
        return firstUnapplied == null ? Long.MAX_VALUE : latest.timeMicros() - firstUnapplied.timeMicros();
    }

    /** Returns false while this node has lost contact with the controller, so that newer cuts may exist. */
    boolean isConnected();

    /**
     * Returns whether {@link #metadata} and {@link #latestCut}, read after this call, have every schema change that
     * returned before {@code nowNanos}, a time of {@link EventLoop#nowNanos}.
     */
    boolean hasLease(long nowNanos);

    /** Returns whether the liveness of nodes and the leaders of shards in {@link #metadata} are recent. */
    default boolean isStatusConfirmed(long nowNanos) {
        return isConnected() && hasLease(nowNanos);
    }

    /** Runs {@code listener} on {@code loop} after {@link #latestCut} changes. Several changes may share one call. */
    Cancellable addCutListener(EventLoop loop, Runnable listener);

    /** Runs {@code listener} on {@code loop} after {@link #metadata} changes. Several changes may share one call. */
    Cancellable addMetadataListener(EventLoop loop, Runnable listener);
}
