package io.lockstep.shard.scan;

import io.lockstep.protocol.shard.EntryFormat;
import io.lockstep.protocol.shard.EntryKind;
import io.lockstep.protocol.shard.RowChangeCursor;
import io.lockstep.replication.LogEntry;
import io.lockstep.shard.change.ChangeBuffer;
import io.lockstep.shard.change.ChangeView;
import io.lockstep.shard.change.RowKey;
import io.lockstep.storage.ByteSlice;
import java.util.List;
import java.util.Set;

/** The changes that undo a sequence of log entries: for each row and index entry, its first before image. One thread uses it at a time. */
final class UndoImages {
    private final int shardId;
    private final Set<Long> keptPrepareIndexes;
    private final ChangeBuffer images = new ChangeBuffer();

    /** The resolve entries of {@code keptPrepareIndexes} stay in effect. Their locks have kept the entries before them from those rows. */
    UndoImages(int shardId, Set<Long> keptPrepareIndexes) {
        this.keptPrepareIndexes = keptPrepareIndexes;
        this.shardId = shardId;
        images.createHashIndex();
    }

    /** Adds the next entries, and returns the growth in bytes. It stops early once that exceeds {@code maxBytes}. */
    long addEntries(List<LogEntry> entries, long maxBytes) {
        long previousBytes = images.getSizeBytes();
        RowKey key = new RowKey();
        ByteSlice before = new ByteSlice();
        RowChangeCursor found = new RowChangeCursor();
        for (LogEntry entry : entries) {
            if (isKept(entry.payload())) {
                continue;
            }
            RowChangeCursor change = new RowChangeCursor(entry.payload());
            while (images.getSizeBytes() - previousBytes <= maxBytes && change.nextIncludingIndexEntries()) {
                key.setToChange(shardId, change);
                if (images.find(key, images.getEndPosition(), found) == ChangeBuffer.NOT_FOUND) {
                    images.add(key, null, change.getBefore(before));
                }
            }
        }
        return images.getSizeBytes() - previousBytes;
    }

    private boolean isKept(byte[] payload) {
        return EntryKind.fromPayload(payload, 0, payload.length) == EntryKind.RESOLVE
                && keptPrepareIndexes.contains(EntryFormat.decodeResolvedIndex(payload, 0, payload.length));
    }

    ChangeView createView() {
        return images.createView(images.getEndPosition()).detach();
    }
}
