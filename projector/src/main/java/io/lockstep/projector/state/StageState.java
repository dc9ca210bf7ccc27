package io.lockstep.projector.state;

import static com.google.common.base.Preconditions.checkState;

import io.lockstep.runtime.codec.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/** The state tables of one stage, and their entries that the store does not have yet. */
public final class StageState {
    /** The tables of {@link LongElements} have this number and the next. */
    private static final int FIRST_SHARED_TABLE_NUMBER = 1 << 24;

    private final StateCache cache;
    private final byte[] prefix;
    private final boolean isRecovered;
    private final LongElements longElements;
    private List<StateEntry> dirtyEntries = new ArrayList<>();
    private @Nullable WriteBack writeBack;

    /** That of {@link #dirtyEntries}. Two values suffice, because one write-back runs at a time. */
    private byte generation = 1;

    private long dirtyBytes;
    private long cachedBytes;
    private int tableCount;
    private boolean hasInlineLongValues;

    /** {@code isRecovered} tells whether the store may already have keys under {@code prefix}. */
    public StageState(StateCache cache, byte[] prefix, boolean isRecovered) {
        this.cache = cache;
        this.prefix = prefix;
        this.isRecovered = isRecovered;
        longElements = new LongElements(
                this,
                createTable(FIRST_SHARED_TABLE_NUMBER, LongElements.Header::new),
                createTable(FIRST_SHARED_TABLE_NUMBER + 1, LongElements.Chunk::new));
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
    public <E extends StateEntry> StateTable<E> createTable(BiFunction<StateTable<E>, byte[], E> entryFactory) {
        return createTable(tableCount++, entryFactory);
    }

    private <E extends StateEntry> StateTable<E> createTable(
            int number, BiFunction<StateTable<E>, byte[], E> entryFactory) {
        ByteWriter tablePrefix = new ByteWriter();
        tablePrefix.writeBytes(prefix);
        tablePrefix.writeVarInt(number);
        return new StateTable<>(this, tablePrefix.toByteArray(), isRecovered, entryFactory);
    }

    /** Returns a number that grows, within a slice, by the size of the state that is created or read from the store. */
    public long getLoadedBytes() {
        return cachedBytes + longElements.getReadBytes();
    }

    public long dirtyBytes() {
        return dirtyBytes;
    }

    /**
     * Starts adding the dirty entries to {@code update}. Until they are encoded, an operator may modify only an entry
     * that {@link StateTable#get} has returned since.
     */
    public void startWriteBack(StoreUpdate update) {
        checkState(writeBack == null, "the previous write-back has not finished");
        writeBack = new WriteBack(dirtyEntries, generation, update);
        generation = (byte) -generation;
        dirtyEntries = new ArrayList<>();
        dirtyBytes = 0;
    }

    /** Encodes entries of about {@code maxBytes} of heap, and returns whether none remains. */
    public boolean encodeWriteBack(long maxBytes) {
        return writeBack == null || writeBack.encodeEntries(maxBytes);
    }

    /** Records that the store has the update of the running write-back, if there is one. */
    public void finishWriteBack() {
        if (writeBack != null) {
            writeBack.unpinEntries();
            writeBack = null;
        }
    }

    /** Returns the memory of all entries to the cache. */
    public void close() {
        if (cachedBytes > 0) {
            cache.removeEntriesOf(this);
            addCachedBytes(-cachedBytes);
        }
    }

    LongElements longElements() {
        return longElements;
    }

    StateCache cache() {
        return cache;
    }

    void addCachedBytes(long byteCount) {
        cachedBytes += byteCount;
        cache.addUsedBytes(byteCount);
    }

    void prepareForAccess(StateEntry entry) {
        if (writeBack != null) {
            writeBack.encodeIfPending(entry);
        }
    }

    void onModified(StateEntry entry, int growthBytes) {
        if (entry.dirtyGeneration == generation) {
            dirtyBytes += growthBytes;
            return;
        }
        checkState(entry.dirtyGeneration == StateEntry.CLEAN, "an entry was modified before its write-back encoded it");
        entry.dirtyGeneration = generation;
        entry.pin();
        dirtyEntries.add(entry);
        dirtyBytes += entry.accountedBytes;
    }
}
