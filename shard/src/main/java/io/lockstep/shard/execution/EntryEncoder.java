package io.lockstep.shard.execution;

import io.lockstep.protocol.shard.EntryFormat;
import io.lockstep.protocol.shard.RowChangeCursor;
import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.runtime.memory.LargeArrays;
import io.lockstep.shard.change.RowKey;
import io.lockstep.storage.ByteSlice;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import org.jspecify.annotations.Nullable;

/** Encodes write sets as log entries, with one net change per key. It reuses its buffers. */
public final class EntryEncoder {
    private final ByteWriter smallPayload = new ByteWriter();
    private final RowChangeCursor firstWrite = new RowChangeCursor();
    private final RowChangeCursor laterWrite = new RowChangeCursor();
    private final ByteSlice key = new ByteSlice();
    private final ByteSlice before = new ByteSlice();
    private final ByteSlice after = new ByteSlice();

    /** Empties {@code writeSet}, so that its rows do not stay reachable, and returns the payload, which is valid until the next call. One of {@link LargeArrays#MIN_BYTES} or more fills a new array. */
    public ByteWriter encodeAndClear(
            WriteSet writeSet, ByteWriter requestRecord, EntryFormat.@Nullable HeaderPrefix prefix) {
        int headerBytes = EntryFormat.computeHeaderBytes(requestRecord, prefix);
        byte[] encodedChanges = writeSet.findEncodedChanges();
        if (encodedChanges != null) {
            writeSet.rollbackTo(0);
            ByteWriter payload = new ByteWriter(headerBytes + encodedChanges.length);
            EntryFormat.writeTransactionHeader(payload, requestRecord, prefix);
            payload.writeBytes(encodedChanges, 0, encodedChanges.length);
            return payload;
        }
        smallPayload.reset();
        ByteWriter payload = headerBytes + writeSet.sizeBytes() < LargeArrays.MIN_BYTES
                ? smallPayload
                : new ByteWriter(headerBytes + writeSet.computeEntryChangeBytes());
        EntryFormat.writeTransactionHeader(payload, requestRecord, prefix);
        writeNetChanges(writeSet, payload);
        firstWrite.clear();
        laterWrite.clear();
        key.clear();
        before.clear();
        after.clear();
        writeSet.rollbackTo(0);
        return payload;
    }

    byte[] encodeChanges(WriteSet writeSet) {
        ByteWriter output = new ByteWriter(writeSet.computeEntryChangeBytes());
        writeNetChanges(writeSet, output);
        return output.array();
    }

    int computeChangeBytes(WriteSet writeSet) {
        return writeNetChanges(writeSet, null);
    }

    /** Returns the size of the changes, and appends them to {@code output} unless that is null. */
    private int writeNetChanges(WriteSet writeSet, @Nullable ByteWriter output) {
        LongArrayList positions = writeSet.sortByKey();
        int byteCount = 0;
        int index = 0;
        while (index < positions.size()) {
            writeSet.changes().readChange(positions.getLong(index++), firstWrite);
            ByteSlice beforeImage = firstWrite.getBefore(before);
            ByteSlice afterImage = firstWrite.getAfter(after);
            for (; index < positions.size(); index++) {
                writeSet.changes().readChange(positions.getLong(index), laterWrite);
                if (RowKey.compareKeys(firstWrite, laterWrite) != 0) {
                    break;
                }
                afterImage = laterWrite.getAfter(after);
            }
            if (!areEqual(beforeImage, afterImage)) {
                key.wrap(firstWrite.bytes(), firstWrite.keyOffset(), firstWrite.keyLength());
                byteCount +=
                        EntryFormat.computeChangeBytes(firstWrite.storageId(), key.length(), beforeImage, afterImage);
                if (output != null) {
                    EntryFormat.writeChange(
                            output, firstWrite.storageId(), firstWrite.isIndexEntry(), key, beforeImage, afterImage);
                }
            }
        }
        return byteCount;
    }

    private static boolean areEqual(@Nullable ByteSlice left, @Nullable ByteSlice right) {
        return left == null
                ? right == null
                : right != null && left.hasContent(right.array(), right.offset(), right.length());
    }
}
