package io.lockstep.view.table;

import com.google.common.collect.Lists;
import io.lockstep.protocol.stream.ChangeReader;
import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.view.memory.EpochReclaimer;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * The writer's side of a table: it adds versions to entries and removes expired ones. It edits a private copy of one
 * block, so consecutive changes to a block share one replacement. Subclasses route keys to blocks.
 */
public abstract sealed class VersionedTable permits SortedTable, LookupTable {
    /** How many changes have their blocks located and fetched together, so that the cache misses overlap. */
    private static final int PREFETCH_BATCH_SIZE = 32;

    private static final int NO_BLOCK = -1;

    final BlockTable blocks;
    final EntryCursor entry = new EntryCursor();
    final BlockBuilder builder = new BlockBuilder();
    long entryCount;

    private final BlockAccess access;
    private final Set<DiskBlock> missingBlocks;
    /** Blocks to vacuum when the horizon passes their last change. */
    private final VacuumQueue recentBlocks = new VacuumQueue();
    /** Blocks whose old versions only a pin retains. */
    private final VacuumQueue pinnedBlocks = new VacuumQueue();

    private final ByteWriter editedBlock = new ByteWriter();
    private List<Change> pendingChanges = new ArrayList<>();
    private Retention retention = Retention.from(0);
    private long newestCut;
    private int editedId = NO_BLOCK;
    private int lastEditOffset;
    private boolean isEntryFound;

    /** The table adds the evicted blocks that the writer needs to {@code missingBlocks}. */
    VersionedTable(EpochReclaimer reclaimer, Set<DiskBlock> missingBlocks, long entryCount) {
        this.blocks = new BlockTable(reclaimer);
        this.access = new BlockAccess(reclaimer.getArena(), null);
        this.missingBlocks = missingBlocks;
        this.entryCount = entryCount;
    }

    /** Captures the structure; the function builds the manifest from the disk ids by block id, on any thread. */
    public abstract Function<long[], TableManifest> captureManifest();

    abstract Change createChange(ChangeReader change, long cut);

    /** Returns the current block of each change, after a {@link #prefetchBlocks}. */
    abstract int[] locateBlocks(List<Change> changes);

    /** Returns false, with no effect, if the block must be loaded first. Earlier changes may have outdated {@code locatedId}. */
    abstract boolean apply(Change change, int locatedId);

    /** Replaces a block. If {@code content} is empty, the previous content is still in {@link #blocks}. */
    abstract void storeBlock(int id, ByteWriter content);

    public BlockTable getBlocks() {
        return blocks;
    }

    /** Returns the number of keys, including deleted ones that a retained cut may still see. */
    public long getEntryCount() {
        return entryCount;
    }

    /** Removes expired deletions and histories from at most {@code maxBlockCount} blocks. Returns whether more is due. */
    public boolean vacuum(int maxBlockCount) {
        boolean hasMore = recentBlocks.drain(retention.horizon(), maxBlockCount, this::vacuumBlock);
        return pinnedBlocks.drain(retention.getOldestCut(), maxBlockCount, this::vacuumBlock) || hasMore;
    }

    final void setRetention(Retention retention) {
        this.retention = retention;
    }

    final void addPendingChange(ChangeReader change, long cut) {
        pendingChanges.add(createChange(change, cut));
    }

    /** Changes to different blocks commute, so only those to evicted blocks stay pending. Returns whether none does. */
    final boolean applyPendingChanges() {
        if (pendingChanges.isEmpty()) {
            return true;
        }
        List<Change> changes = pendingChanges;
        pendingChanges = new ArrayList<>();
        for (List<Change> batch : Lists.partition(changes, PREFETCH_BATCH_SIZE)) {
            int[] ids = locateBlocks(batch);
            for (int i = 0; i < ids.length; i++) {
                if (!apply(batch.get(i), ids[i])) {
                    pendingChanges.add(batch.get(i));
                }
            }
        }
        finishEdit();
        return pendingChanges.isEmpty();
    }

    final void prefetchBlocks(int[] ids, int byteCount) {
        long[] slots = new long[ids.length];
        for (int i = 0; i < ids.length; i++) {
            slots[i] = i > 0 && ids[i] == ids[i - 1] ? 0 : blocks.getSlot(ids[i]);
        }
        for (long slot : slots) {
            access.prefetch(slot, byteCount);
        }
    }

    /** Points {@link #entry} at the published content of a block, or returns false if it is evicted. */
    final boolean openBlock(int id) {
        DiskBlock evicted = blocks.findEvicted(id);
        if (evicted != null) {
            missingBlocks.add(evicted);
            return false;
        }
        access.open(blocks, id, entry);
        return true;
    }

    /** Makes {@code id} the edited block, or returns false if it is evicted. */
    final boolean startEdit(int id) {
        if (id != editedId) {
            finishEdit();
            if (!openBlock(id)) {
                return false;
            }
            editedBlock.reset();
            editedBlock.writeBytes(entry.bytes, entry.blockStart, entry.blockEnd - entry.blockStart);
            editedId = id;
            lastEditOffset = 0;
        }
        return true;
    }

    final void finishEdit() {
        if (editedId != NO_BLOCK) {
            storeBlock(editedId, editedBlock);
            editedId = NO_BLOCK;
        }
    }

    final int getEditedSize() {
        return editedBlock.size();
    }

    /** Finds a key in the edited block, and returns whether its newest version has a value. */
    final boolean seekNewestValue(byte[] key) {
        entry.open(editedBlock.array(), 0, editedBlock.size());
        entry.moveBefore(lastEditOffset);
        boolean followsLastEdit = lastEditOffset > 0 && entry.nextEntry() && entry.compareKey(key, 0, key.length) <= 0;
        entry.moveBefore(followsLastEdit ? lastEditOffset : 0);
        isEntryFound = entry.seek(key, 0, key.length);
        return isEntryFound && entry.seekVersion(Long.MAX_VALUE);
    }

    /** Adds a version to the key of the preceding {@link #seekNewestValue}. */
    final void writeVersion(Change change, byte[] value, int valueLength) {
        newestCut = Math.max(newestCut, change.cut());
        builder.reset();
        builder.addVersion(change.cut() <= retention.getOldestCut() ? 0 : change.cut(), value, 0, valueLength);
        int keptBytes = isEntryFound ? builder.addHistory(entry, change.cut(), retention) : 0;
        boolean hasEntry = builder.finishEntry(change.entryKey(), 0, change.entryKey().length, keptBytes);
        entryCount += (hasEntry ? 1 : 0) - (isEntryFound ? 1 : 0);
        replaceEditedRange(
                entry.entryStart, isEntryFound ? entry.entryEnd - keptBytes : entry.entryStart, builder.getBlock());
        scheduleVacuum(editedId);
    }

    /** Fills {@link #builder} with the retained versions of the open block's entries that match {@code filter}. */
    final void rebuildEntries(Predicate<EntryCursor> filter) {
        builder.reset();
        entry.moveBefore(entry.blockStart);
        while (entry.nextEntry()) {
            if (filter.test(entry) && !builder.addPrunedEntry(entry, retention)) {
                entryCount--;
            }
        }
    }

    /** Records that {@code targetId} took over entries of {@code sourceId}. */
    final void inheritVacuum(int sourceId, int targetId) {
        if (recentBlocks.contains(sourceId) || pinnedBlocks.contains(sourceId)) {
            recentBlocks.add(targetId, newestCut);
        }
    }

    private void replaceEditedRange(int from, int to, ByteWriter replacement) {
        byte[] bytes = editedBlock.reserve(replacement.size());
        int tailLength = editedBlock.size() - to;
        System.arraycopy(bytes, to, bytes, from + replacement.size(), tailLength);
        System.arraycopy(replacement.array(), 0, bytes, from, replacement.size());
        editedBlock.setSize(from + replacement.size() + tailLength);
        lastEditOffset = from;
    }

    private boolean vacuumBlock(int id) {
        if (blocks.contains(id)) {
            if (!openBlock(id)) {
                return false;
            }
            rebuildEntries(_ -> true);
            scheduleVacuum(id);
            storeBlock(id, builder.getBlock());
        }
        return true;
    }

    private void scheduleVacuum(int id) {
        if (builder.getVacuumCut() > retention.horizon()) {
            recentBlocks.add(id, newestCut);
        } else if (builder.getVacuumCut() > retention.getOldestCut()) {
            pinnedBlocks.add(id, retention.horizon());
        }
    }
}
