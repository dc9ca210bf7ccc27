package io.lockstep.view.read;

import io.lockstep.runtime.Cancellable;
import io.lockstep.view.table.IndexTables;
import io.lockstep.view.table.LoadedBlock;
import io.lockstep.view.table.PartitionKey;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What the read path needs from the node's view writer. Thread-safe. */
public interface ReadableReplicas {
    /** A replica of a readable index that is too far behind the others to count in {@link #getPreferredCut}. */
    record LaggingReplica(long dataflowId, IndexTables tables) {}

    @Nullable
    IndexTables findTables(PartitionKey key);

    /**
     * Returns the newest cut after which a session's next read need not wait, on this node or, if the session
     * {@code spansNodes}, on any other.
     */
    long getPreferredCut(boolean spansNodes);

    List<LaggingReplica> listLaggingReplicas();

    /** Keeps {@code cut} in the replicas that still have it, until the result is cancelled once. */
    Cancellable pinCut(long cut);

    /** Offers blocks that a reader has loaded to the cache. */
    void offerBlocks(Collection<LoadedBlock> blocks);

    /** Reports that the content of {@code tables} cannot be read. */
    void reportCorruption(IndexTables tables, Exception cause);
}
