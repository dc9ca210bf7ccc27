package io.lockstep.shard.scan;

import io.lockstep.protocol.shard.RowChangeCursor;
import io.lockstep.replication.LogEntry;
import io.lockstep.shard.change.ChangeBuffer;
import io.lockstep.shard.change.ChangeView;
import io.lockstep.shard.change.RowKey;
import io.lockstep.storage.ByteSlice;
import java.util.List;

/** The changes that undo a sequence of log entries: for each row and index entry, its first before image. One thread uses it at a time. */
final class UndoImages {
    private final int shardId;
    private final ChangeBuffer images = new ChangeBuffer();

    UndoImages(int shardId) {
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

    ChangeView createView() {
        return images.createView(images.getEndPosition()).detach();
    }
}
