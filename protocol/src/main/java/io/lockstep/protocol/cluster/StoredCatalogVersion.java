package io.lockstep.protocol.cluster;

import io.lockstep.runtime.EventLoop;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The version of the catalog on this node's disk. A shard replica stores no rows that were written under a later one,
 * because a forced recovery could not interpret them. Thread-safe.
 */
public final class StoredCatalogVersion {
    private final AtomicLong requiredVersion = new AtomicLong();
    private final List<Runnable> listeners = new CopyOnWriteArrayList<>();
    private volatile long storedVersion = Long.MAX_VALUE;

    /** Returns whether {@code version} or a later one is stored. If not, the node obtains it, if need be from a peer. */
    public boolean requireVersion(long version) {
        if (version <= storedVersion) {
            return true;
        }
        requiredVersion.accumulateAndGet(version, Math::max);
        return false;
    }

    /** Returns the highest version for which {@link #requireVersion} has returned false. */
    public long getRequiredVersion() {
        return requiredVersion.get();
    }

    /** Runs {@code listener} on {@code loop} after each change of the stored version. */
    public void addListener(EventLoop loop, Runnable listener) {
        listeners.add(() -> loop.execute(listener));
    }

    /** For one writer. {@link Long#MAX_VALUE} satisfies every requirement. */
    public void publishVersion(long version) {
        if (version != storedVersion) {
            storedVersion = version;
            listeners.forEach(Runnable::run);
        }
    }
}
