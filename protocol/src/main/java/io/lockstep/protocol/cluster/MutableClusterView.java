package io.lockstep.protocol.cluster;

import static com.google.common.base.Preconditions.checkArgument;

import io.lockstep.runtime.Cancellable;
import io.lockstep.runtime.EventLoop;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/** The {@link ClusterView} that one writer, the cluster feed or a test, publishes to. */
public final class MutableClusterView implements ClusterView {
    public static final int RECENT_CUT_COUNT = 8192;

    private final AtomicReferenceArray<Cut> recentCuts = new AtomicReferenceArray<>(RECENT_CUT_COUNT);
    private final List<Listener> cutListeners = new CopyOnWriteArrayList<>();
    private final List<Listener> metadataListeners = new CopyOnWriteArrayList<>();
    private final StoredCatalogVersion storedCatalogVersion = new StoredCatalogVersion();
    private final CutArrivals cutArrivals = new CutArrivals();
    private final long incarnation;
    private volatile ClusterMetadata metadata;
    private volatile Cut latestCut;
    private volatile ViewBacklog viewBacklog = ViewBacklog.EMPTY;
    private volatile boolean connected = true;
    private volatile long leaseExpiryNanos = Long.MAX_VALUE;
    private volatile boolean isLeaseReleased;

    public MutableClusterView(ClusterMetadata metadata, Cut cut) {
        this(metadata, cut, /* incarnation= */ 0);
    }

    public MutableClusterView(ClusterMetadata metadata, Cut cut, long incarnation) {
        this.incarnation = incarnation;
        this.metadata = metadata;
        this.latestCut = cut;
        recentCuts.set(computeSlot(cut.number()), cut);
    }

    @Override
    public long incarnation() {
        return incarnation;
    }

    public void publishMetadata(ClusterMetadata value) {
        metadata = value;
        metadataListeners.forEach(Listener::schedule);
    }

    public void publishCut(Cut cut) {
        checkArgument(
                cut.number() > latestCut.number(), "cut %s is not after cut %s", cut.number(), latestCut.number());
        recentCuts.set(computeSlot(cut.number()), cut);
        latestCut = cut;
        cutListeners.forEach(Listener::schedule);
    }

    /** Ignores {@code value} unless it is newer than the current one. */
    public void publishViewBacklog(ViewBacklog value) {
        if (value.isNewerThan(viewBacklog)) {
            viewBacklog = value;
        }
    }

    public void setConnected(boolean value) {
        connected = value;
    }

    public void setLeaseExpiryNanos(long value) {
        leaseExpiryNanos = value;
    }

    /** Ends the lease for the rest of this process. */
    public void releaseLease() {
        isLeaseReleased = true;
    }

    public boolean isLeaseReleased() {
        return isLeaseReleased;
    }

    @Override
    public boolean hasLease(long nowNanos) {
        return nowNanos < leaseExpiryNanos && !isLeaseReleased;
    }

    @Override
    public ClusterMetadata metadata() {
        return metadata;
    }

    @Override
    public Cut latestCut() {
        return latestCut;
    }

    @Override
    public @Nullable Cut findCut(long number) {
        Cut cut = recentCuts.get(computeSlot(number));
        return cut != null && cut.number() == number ? cut : null;
    }

    @Override
    public CutArrivals cutArrivals() {
        return cutArrivals;
    }

    @Override
    public ViewBacklog viewBacklog() {
        return viewBacklog;
    }

    @Override
    public StoredCatalogVersion storedCatalogVersion() {
        return storedCatalogVersion;
    }

    @Override
    public boolean isConnected() {
        return connected;
    }

    @Override
    public Cancellable addCutListener(EventLoop loop, Runnable listener) {
        return addListener(cutListeners, new Listener(loop, listener));
    }

    @Override
    public Cancellable addMetadataListener(EventLoop loop, Runnable listener) {
        return addListener(metadataListeners, new Listener(loop, listener));
    }

    private static Cancellable addListener(List<Listener> listeners, Listener listener) {
        listeners.add(listener);
        return () -> {
            listener.cancelled = true;
            listeners.remove(listener);
        };
    }

    private static int computeSlot(long cutNumber) {
        return Math.floorMod(cutNumber, RECENT_CUT_COUNT);
    }

    /** Keeps at most one notification queued on its loop. */
    private static final class Listener implements Runnable {
        private final AtomicBoolean scheduled = new AtomicBoolean();
        private final EventLoop loop;
        private final Runnable callback;
        private volatile boolean cancelled;

        Listener(EventLoop loop, Runnable callback) {
            this.loop = loop;
            this.callback = callback;
        }

        void schedule() {
            if (!scheduled.getAndSet(true)) {
                loop.execute(this);
            }
        }

        @Override
        public void run() {
            scheduled.set(false);
            if (!cancelled) {
                callback.run();
            }
        }
    }
}
