package io.lockstep.projector.state;

import static com.google.common.base.Preconditions.checkState;

import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.runtime.memory.LargeArrays;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The state tables of one stage, the memory of their records, and the records that the store does not have yet. */
public final class StageState {
    /** The tables of {@link LongElements} have this number and the next, and temporary tables have higher ones. */
    private static final int FIRST_SHARED_TABLE_NUMBER = 1 << 24;

    private final StateCache cache;
    private final byte[] prefix;
    private final boolean isRecovered;
    private final RecordArena arena;
    private final List<StateTable> tables = new ArrayList<>();
    private final List<StateRecord> cursors = new ArrayList<>();
    private final List<ByteWriter> buffers = new ArrayList<>();
    private final LongElements longElements;
    private final DirtyRecords dirtyRecords = new DirtyRecords(1);
    private @Nullable WriteBack writeBack;
    private long loadedBytes;
    private long storeVersion;
    private int nextTableNumber;
    private boolean hasInlineLongValues;
    private boolean isClosed;

    /** {@code isRecovered} tells whether the store may already have keys under {@code prefix}. */
    public StageState(StateCache cache, byte[] prefix, boolean isRecovered) {
        this.cache = cache;
        this.prefix = prefix;
        this.isRecovered = isRecovered;
        arena = new RecordArena(this, cache);
        longElements = new LongElements(
                this, addTable(FIRST_SHARED_TABLE_NUMBER, 0, null), addTable(FIRST_SHARED_TABLE_NUMBER + 1, 0, null));
    }

    /** Declares that the stored state or output may hold long keys and values as release 0.3.0 wrote them. */
    public void markInlineLongValues() {
        hasInlineLongValues = true;
    }

    /** Fails such a dataflow where its state or output would differ, so that it is rebuilt. */
    public void checkLongValuesSupported() {
        checkState(!hasInlineLongValues, "an earlier release built its state, which cannot hold long values");
    }

    /** Creates the next table. Tables are numbered in creation order, which is therefore part of the stored format. */
    public StateTable createTable() {
        return addTable(nextTableNumber++, 0, null);
    }

    /** Like {@link #createTable()}. A new value has room for {@code initialCapacity} bytes. */
    public StateTable createTable(int initialCapacity, ValueFormat format) {
        return addTable(nextTableNumber++, initialCapacity, format);
    }

    /** Creates a table that is empty between steps, and so has no effect on the stored format. */
    StateTable createTemporaryTable() {
        return addTable(FIRST_SHARED_TABLE_NUMBER + tables.size(), 0, null);
    }

    /** Creates a cursor for the tables of this stage, which lives as long as the stage. */
    public StateRecord createCursor() {
        cursors.add(new StateRecord(this));
        return cursors.getLast();
    }

    /** Creates a buffer that may hold a wide row between slices, and lives as long as the stage. */
    public ByteWriter createBuffer() {
        buffers.add(new ByteWriter());
        return buffers.getLast();
    }

    /** Returns the capacity of those results of {@link #createBuffer} that are large. */
    public long sumLargeBufferBytes() {
        long byteCount = 0;
        for (ByteWriter buffer : buffers) {
            int capacity = buffer.array().length;
            byteCount += capacity >= LargeArrays.MIN_BYTES ? capacity : 0;
        }
        return byteCount;
    }

    /** Returns the total size of the state that has been created or read from the store. */
    public long getLoadedBytes() {
        return loadedBytes;
    }

    public long dirtyBytes() {
        return dirtyRecords.estimateWriteBackBytes();
    }

    /** Starts adding the oldest dirty records of about {@code maxBytes}, with their current values, to {@code update}. Operators may run meanwhile. */
    public void startWriteBack(StoreUpdate update, long maxBytes) {
        checkState(writeBack == null, "the previous write-back has not finished");
        DirtyRecords written = dirtyRecords.removeOldest(
                maxBytes, address -> RecordHeader.getSize(arena.getBytes(address), RecordArena.getOffset(address)));
        var batch = new RecordBatch(cache.pagePool(), prefix, written.size());
        update.setRecords(batch);
        writeBack = new WriteBack(this, written, batch);
    }

    /** Copies about {@code maxBytes} of records, and returns whether none remains. */
    public boolean copyWriteBack(long maxBytes) {
        return writeBack == null || writeBack.copyRecords(maxBytes);
    }

    /** Records that the store has the update of the running write-back, if there is one. */
    public void finishWriteBack() {
        if (writeBack != null) {
            writeBack.releaseBatch();
            writeBack = null;
            storeVersion++;
        }
    }

    /** Returns the memory of all records to the cache. */
    public void close() {
        isClosed = true;
        arena.removeAllPages();
        tables.forEach(table -> cache.addUsedBytes(-table.getIndexBytes()));
        tables.clear();
    }

    /**
     * Returns a number that changes when modified records become evictable. While it stays the same, a value that another
     * thread has read since is current unless its key is cached.
     */
    long getStoreVersion() {
        return storeVersion;
    }

    LongElements longElements() {
        return longElements;
    }

    StateCache cache() {
        return cache;
    }

    RecordArena arena() {
        return arena;
    }

    boolean isClosed() {
        return isClosed;
    }

    boolean isRecovered() {
        return isRecovered;
    }

    void countLoadedBytes(int byteCount) {
        loadedBytes += byteCount;
    }

    StateTable getTableOf(byte[] page, int offset) {
        return tables.get(RecordHeader.getTableIndex(page, offset));
    }

    /** Precedes a modification of the record at {@code address}. */
    void markDirty(long address, byte[] page, int offset) {
        long sequence = RecordHeader.getSequence(page, offset);
        if (dirtyRecords.covers(sequence)) {
            return;
        }
        if (writeBack != null) {
            writeBack.copyIfPending(sequence);
        }
        int size = RecordHeader.getSize(page, offset);
        RecordHeader.setSequence(page, offset, dirtyRecords.add(address, size));
    }

    /** Copies a record to a new one with room for {@code valueCapacity}, frees the old one, and returns the new address. */
    long moveRecord(long address, int valueCapacity) {
        byte[] page = arena.getBytes(address);
        int offset = RecordArena.getOffset(address);
        int size = RecordHeader.computeSize(RecordHeader.getKeyLength(page, offset), valueCapacity);
        long newAddress = copyRecord(address, size);
        arena.free(address);
        loadedBytes += size;
        return newAddress;
    }

    /**
     * Removes {@code page}. Its records that the store lacks move to another page, and so do up to {@code retainedBytes} of
     * the others.
     *
     * @param isEviction whether only the records that were used since their last move are worth retaining
     */
    void removePage(RecordPage page, int retainedBytes, boolean isEviction) {
        arena.closePage(page);
        byte[] bytes = page.bytes;
        int remainingBytes = retainedBytes;
        for (int offset = 0; offset < page.endOffset; offset += RecordHeader.getSize(bytes, offset)) {
            if (RecordHeader.getTableIndex(bytes, offset) == RecordHeader.NO_TABLE) {
                continue;
            }
            int size = RecordHeader.getSize(bytes, offset);
            boolean isReferenced = RecordHeader.isReferenced(bytes, offset);
            boolean isUseful = isEviction ? isReferenced : RecordHeader.getValueLength(bytes, offset) > 0;
            if ((isUseful && remainingBytes > 0) || findListOf(RecordHeader.getSequence(bytes, offset)) != null) {
                remainingBytes -= size;
                RecordHeader.setReferenced(bytes, offset, isReferenced && !isEviction);
                if (size == bytes.length) {
                    cache.requeuePage(page);
                    return;
                }
                copyRecord(RecordArena.toAddress(page, offset), size);
            } else {
                getTableOf(bytes, offset).evict(RecordArena.toAddress(page, offset));
            }
        }
        arena.removePage(page);
        cursors.forEach(StateRecord::invalidate);
    }

    /** Returns the size of the records that cannot be evicted. One that is dirty again during its write-back counts twice. */
    long getPinnedBytes() {
        return dirtyRecords.getRecordBytes()
                + (writeBack == null ? 0 : writeBack.records().getRecordBytes());
    }

    private long copyRecord(long address, int newSize) {
        byte[] page = arena.getBytes(address);
        int offset = RecordArena.getOffset(address);
        long newAddress = arena.allocate(newSize);
        int endOffset = RecordHeader.getValueOffset(page, offset) + RecordHeader.getValueLength(page, offset);
        System.arraycopy(
                page, offset, arena.getBytes(newAddress), RecordArena.getOffset(newAddress), endOffset - offset);
        RecordHeader.setSize(arena.getBytes(newAddress), RecordArena.getOffset(newAddress), newSize);
        getTableOf(page, offset).onRecordMoved(address, newAddress);
        long sequence = RecordHeader.getSequence(page, offset);
        DirtyRecords list = findListOf(sequence);
        if (list != null) {
            list.onRecordMoved(sequence, newAddress, newSize - RecordHeader.getSize(page, offset));
        }
        return newAddress;
    }

    /** Returns null if the store has the value of the record with {@code sequence}. */
    private @Nullable DirtyRecords findListOf(long sequence) {
        if (dirtyRecords.covers(sequence)) {
            return dirtyRecords;
        }
        return writeBack != null && writeBack.records().covers(sequence) ? writeBack.records() : null;
    }

    private StateTable addTable(int number, int initialCapacity, @Nullable ValueFormat format) {
        checkState(tables.size() < RecordHeader.NO_TABLE, "a stage cannot have more than %s tables", tables.size());
        ByteWriter tablePrefix = new ByteWriter();
        tablePrefix.writeBytes(prefix);
        tablePrefix.writeVarInt(number);
        tables.add(new StateTable(this, tables.size(), tablePrefix.toByteArray(), initialCapacity, format));
        return tables.getLast();
    }
}
