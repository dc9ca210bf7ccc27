package io.lockstep.protocol.view;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.lockstep.runtime.Message;
import io.lockstep.sql.SqlError;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The requests to the view role and their responses. */
public sealed interface ViewMessage extends Message {
    /**
     * Goes to {@code Service.VIEW_READ}, and is answered with {@link Rows}, {@link Failed} or {@link Declined}.
     *
     * @param shape an encoded {@link ReadShape}, which the replica decodes only when it is not in its cache
     * @param acceptsLag whether a replica that is far behind the cluster may answer
     * @param maxLagNanos the read does not wait for a replica that lags by more
     */
    record Read(
            byte[] shape,
            ReadRequest request,
            CutPreference preference,
            long maxWaitNanos,
            boolean acceptsLag,
            long maxLagNanos)
            implements ViewMessage {}

    /**
     * The result of a {@link Read}.
     *
     * @param stableCut one that every healthy replica almost certainly has, or 0
     * @param hasLaggingIndex whether the cuts of this node's results currently depend on {@link CutPreference#dataflowIds}
     */
    record Rows(Page page, boolean hasWaitedForCut, long stableCut, boolean hasLaggingIndex) implements ViewMessage {
        public Rows(Page page) {
            this(page, false, 0, false);
        }
    }

    /** An error that every replica would report. */
    record Failed(SqlError error) implements ViewMessage {}

    record Declined(Reason reason) implements ViewMessage {}

    /** Why a replica does not answer a read. */
    enum Reason {
        /** The dataflow is not readable at the requested cut. */
        RETIRED,
        /** The replica no longer has the exact cut. */
        EXPIRED,
        /** The replica has not reached the requested cut. */
        BEHIND,
        /** The replica could answer, but is far behind the cluster. */
        LAGGING,
        /** The node has no replica that has caught up. */
        UNAVAILABLE,
        OVERLOADED,
        /** The replica has not reached the requested cut, and lags by more than {@link Read#maxLagNanos}. */
        FAR_BEHIND
    }

    /** Replaces the sender's pinned cuts for {@link #LEASE_NANOS}, unless a higher {@code sequence} has arrived. */
    record PinCuts(long sequence, long[] cuts) implements ViewMessage {
        public static final long LEASE_NANOS = SECONDS.toNanos(10);
    }

    /** Verifies a bounded part of the stored blocks, the directory and the cached values, from an opaque position within a phase. */
    record VerifyStorage(ReplicaId replica, Phase phase, long position) implements ViewMessage {
        /** The phases are independent, and each starts at position 0. */
        public enum Phase {
            CLEAN_BLOCKS,
            DIRECTORY,
            CHANGED_BLOCKS,
            CACHED_VALUES,
            EVICTED_BLOCKS
        }
    }

    /** {@code nextPosition} is 0 after the last part of the phase. {@code difference} is null if that is equal. */
    record StorageVerified(
            boolean isEqual, long nextPosition, @Nullable String difference) implements ViewMessage {
        public static final String DISK_DIFFERS = "the rows on disk differ from those in memory";
    }

    /** Asks for keys that divide a replica into at most {@code maxRangeCount} ranges of similar size. */
    record FindSplitKeys(ReplicaId replica, int maxRangeCount) implements ViewMessage {}

    /** {@code keys} are ascending. A small replica has none. */
    record SplitKeys(List<byte[]> keys) implements ViewMessage {}

    /** Makes a replica stop serving, discard its state and copy a sibling. */
    record Quarantine(ReplicaId replica) implements ViewMessage {}

    record Acknowledged() implements ViewMessage {}

    /** Asks for {@link Checksums}. */
    record FetchChecksums() implements ViewMessage {}

    /** The latest checksum of each replica of a node that has one. */
    record Checksums(List<ReplicaChecksum> replicas) implements ViewMessage {}
}
