package io.lockstep.projector.input;

import static java.util.Objects.requireNonNull;

import io.lockstep.projector.stage.InputUnavailableException;
import io.lockstep.protocol.shard.CutAssembler;
import io.lockstep.protocol.shard.RowChangeCursor;
import io.lockstep.runtime.memory.LargeArrays;
import io.lockstep.runtime.memory.MemoryPool;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The changes between two consecutive cuts on the shards of one partition, by table, in shard and log order. What does
 * not fit in the pool continues in a {@link SpillFile}. It is freed when its last user calls {@link #release}.
 */
final class CutChanges implements CutAssembler.Sink {
    private static final Logger LOG = LoggerFactory.getLogger(CutChanges.class);

    /** Allows for the {@link ChangeList} of an entry with narrow rows. */
    private static final int HEAP_BYTES_PER_ENTRY_BYTE = 3;

    private static final int OVERHEAD_BYTES = 256;

    /** An ordinary cut stays below this size, and is bounded by its reader's window instead of the pool. */
    private static final int UNRESERVED_BYTES = 256 << 10;

    private static final int SPILL_BATCH_BYTES = 1 << 20;

    /** A reader's window may hold this many times its size on disk. */
    private static final int SPILLED_BYTES_PER_WINDOW_BYTE = 128;

    private final ShardInputs inputs;
    private final RowChangeCursor cursor = new RowChangeCursor();
    private final Long2ObjectMap<ChangeList> changesByStorageId = new Long2ObjectOpenHashMap<>(4);
    private final List<SpillFile.Page> spilledPages = new ArrayList<>();
    private final List<byte[]> unspilledPayloads = new ArrayList<>();
    private @Nullable SpillFile spillFile;
    private @Nullable Exception spillFailure;
    private long heapBytes = OVERHEAD_BYTES;
    private long reservedBytes;
    private long unspilledBytes;
    private long spilledBytes;
    private boolean isSpilling;
    private int userCount = 1;

    CutChanges(ShardInputs inputs) {
        this.inputs = inputs;
    }

    /** Returns false while a write is running, whose end notifies the inputs. */
    @Override
    public boolean acceptsEntry() {
        if (spillFailure != null) {
            throw new InputUnavailableException("cannot spill a cut to disk: " + spillFailure);
        }
        return !isSpilling;
    }

    @Override
    public void addEntry(byte[] payload) {
        if (spillFile == null && tryReserve((long) payload.length * HEAP_BYTES_PER_ENTRY_BYTE)) {
            cursor.wrapCutEntry(payload);
            while (cursor.next()) {
                getOrCreateChanges(cursor.storageId()).add(cursor);
            }
            return;
        }
        spillFile = spillFile != null ? spillFile : inputs.createSpillFile();
        inputs.largeArrays().retain(payload);
        unspilledPayloads.add(payload);
        unspilledBytes += payload.length;
        if (unspilledBytes >= SPILL_BATCH_BYTES || payload.length >= LargeArrays.MIN_BYTES) {
            spillEntries();
        }
    }

    @Override
    public boolean finish() {
        if (!unspilledPayloads.isEmpty()) {
            spillEntries();
        }
        return acceptsEntry();
    }

    /** Returns the changes that precede those of {@link #listSpilledPages}. */
    ChangeList getChanges(long storageId) {
        return changesByStorageId.getOrDefault(storageId, ChangeList.EMPTY);
    }

    /** Returns the tables that have changes, spilled ones included. */
    LongSet getStorageIds() {
        return changesByStorageId.keySet();
    }

    List<SpillFile.Page> listSpilledPages(long storageId) {
        return spillFile == null
                ? List.of()
                : spilledPages.stream()
                        .filter(page -> page.storageId() == storageId)
                        .toList();
    }

    SpillFile getSpillFile() {
        return requireNonNull(spillFile);
    }

    /** Returns what a finished cut counts against its reader's window. */
    long getWindowBytes() {
        return heapBytes + spilledBytes / SPILLED_BYTES_PER_WINDOW_BYTE;
    }

    void retain() {
        userCount++;
    }

    void release() {
        if (--userCount > 0) {
            return;
        }
        changesByStorageId.forEach(inputs::recycleChangeList);
        changesByStorageId.clear();
        if (reservedBytes > 0) {
            inputs.memory().cuts().release(reservedBytes);
        }
        if (spillFile != null) {
            inputs.loop().runInBackground(spillFile::delete, _ -> {}, e -> LOG.warn("Cannot delete a spilled cut", e));
        }
    }

    private ChangeList getOrCreateChanges(long storageId) {
        ChangeList changes = changesByStorageId.get(storageId);
        if (changes == null) {
            changes = inputs.takeChangeList(storageId);
            heapBytes += changes.getSizeBytes();
            changesByStorageId.put(storageId, changes);
        }
        return changes;
    }

    private boolean tryReserve(long byteCount) {
        if (heapBytes + byteCount > UNRESERVED_BYTES) {
            MemoryPool pool = inputs.memory().cuts();
            if (byteCount > pool.getAvailableBytes() || !pool.tryReserve(byteCount)) {
                return false;
            }
            reservedBytes += byteCount;
        }
        heapBytes += byteCount;
        return true;
    }

    private void spillEntries() {
        List<byte[]> payloads = List.copyOf(unspilledPayloads);
        SpillFile file = getSpillFile();
        long byteCount = unspilledBytes;
        unspilledPayloads.clear();
        unspilledBytes = 0;
        spilledBytes += byteCount;
        isSpilling = true;
        retain();
        inputs.memory().entries().forceReserve(byteCount);
        Runnable onFinished = () -> {
            isSpilling = false;
            payloads.forEach(inputs.largeArrays()::release);
            inputs.memory().entries().release(byteCount);
            release();
            inputs.notifyProgress();
        };
        inputs.loop()
                .runBlocking(
                        () -> file.appendEntries(payloads),
                        pages -> {
                            spilledPages.addAll(pages);
                            pages.forEach(page -> getOrCreateChanges(page.storageId()));
                            onFinished.run();
                        },
                        failure -> {
                            spillFailure = failure;
                            onFinished.run();
                        });
    }
}
