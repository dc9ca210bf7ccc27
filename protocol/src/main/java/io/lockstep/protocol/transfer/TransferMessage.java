package io.lockstep.protocol.transfer;

import io.lockstep.runtime.Message;
import org.jspecify.annotations.Nullable;

/** The messages between a {@link CheckpointDownload} and a {@link CheckpointServer}. */
public sealed interface TransferMessage extends Message {
    /** Requests the entries from {@code fromKey}. The first request of a transfer has none, and opens the snapshot. */
    record Fetch(long transferId, byte[] prefix, long minimumCut, byte @Nullable [] fromKey)
            implements TransferMessage {}

    /** Length-prefixed keys and values. {@code nextKey} is null at the end of the prefix. */
    record Entries(byte[] packedEntries, byte @Nullable [] nextKey) implements TransferMessage {}

    record Refused() implements TransferMessage {}
}
