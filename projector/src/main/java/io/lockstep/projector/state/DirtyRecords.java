package io.lockstep.projector.state;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.function.LongToIntFunction;

/**
 * The records that were modified between two write-backs. A record's sequence number is its position in this list plus
 * the length of all earlier lists, so the number also tells which write-back stores the record.
 */
final class DirtyRecords {
    /** The entries for a record in this list, in a {@link RecordBatch} and in the batch of the store. */
    private static final int OVERHEAD_BYTES = 64;

    private long firstSequence;
    private LongArrayList addresses = new LongArrayList();
    private long recordBytes;

    DirtyRecords(long firstSequence) {
        this.firstSequence = firstSequence;
    }

    /** Returns the oldest records of about {@code maxBytes}, and at least one. This list then starts after them. */
    DirtyRecords removeOldest(long maxBytes, LongToIntFunction recordSize) {
        var oldest = new DirtyRecords(firstSequence);
        if (estimateWriteBackBytes() <= maxBytes) {
            oldest.addresses = addresses;
            oldest.recordBytes = recordBytes;
            addresses = new LongArrayList(size() + size() / 8);
        } else {
            do {
                long address = addresses.getLong(oldest.size());
                oldest.add(address, recordSize.applyAsInt(address));
            } while (oldest.estimateWriteBackBytes() < maxBytes);
            addresses.removeElements(0, oldest.size());
        }
        firstSequence += oldest.size();
        recordBytes -= oldest.recordBytes;
        return oldest;
    }

    /** Returns whether {@code sequence} is from this list or a later one. */
    boolean covers(long sequence) {
        return sequence >= firstSequence;
    }

    int size() {
        return addresses.size();
    }

    long getRecordBytes() {
        return recordBytes;
    }

    long estimateWriteBackBytes() {
        return recordBytes + (long) OVERHEAD_BYTES * size();
    }

    /** Returns the sequence number of the added record. */
    long add(long address, int recordSize) {
        addresses.add(address);
        recordBytes += recordSize;
        return firstSequence + addresses.size() - 1;
    }

    int toIndex(long sequence) {
        return (int) (sequence - firstSequence);
    }

    /** Returns the address at {@code index} on the first call, and 0 on later ones. */
    long takeAddress(int index) {
        return addresses.set(index, 0);
    }

    void onRecordMoved(long sequence, long newAddress, int growthBytes) {
        if (addresses.getLong(toIndex(sequence)) != 0) {
            addresses.set(toIndex(sequence), newAddress);
        }
        recordBytes += growthBytes;
    }
}
