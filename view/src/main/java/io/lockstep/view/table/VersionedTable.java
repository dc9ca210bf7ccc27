package io.lockstep.view.table;

import io.lockstep.protocol.stream.ChangeReader;
import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.view.memory.EpochReclaimer;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;

/** The writer's side of a table: it adds versions to entries and removes expired ones. Subclasses route keys to blocks. */
public abstract sealed class VersionedTable permits SortedTable, LookupTable {

    final BlockTable blocks;
    final EntryCursor entry = new EntryCursor();
    final BlockBuilder builder = new BlockBuilder();
    final BlockAccess access;
    long entryCount;

    private final Set<DiskBlock> missingBlocks;
    /** Blocks to vacuum when the horizon passes their last change. */
    private final VacuumQueue recentBlocks = new VacuumQueue();
    /** Blocks whose old versions only a pin retains. */
    private final VacuumQueue pinnedBlocks = new VacuumQueue();

    private Retention retention = Retention.from(0);
    private long newestCut;
    private int openId;
    private boolean isEntryFound;

    /** The table adds the evicted blocks that the writer needs to {@code missingBlocks}. */
    VersionedTable(EpochReclaimer reclaimer, Set<DiskBlock> missingBlocks, long entryCount) {
        this.blocks = new BlockTable(reclaimer);
        this.access = new BlockAccess(reclaimer.getArena(), null);
        this.missingBlocks = missingBlocks;
        this.entryCount = entryCount;
    }

    /** Applies the current change of {@code change}. Returns false, with no effect, if its block must be loaded first. */
    public abstract boolean apply(ChangeReader change, long cut);

    /** Captures the structure; the function builds the manifest from the disk ids by block id, on any thread. */
    public abstract Function<long[], TableManifest> captureManifest();

    /** Replaces the open block, which {@link #entry} still refers to, with {@code content}. */
    abstract void storeBlock(int id, ByteWriter content);

    public BlockTable getBlocks() {
        return blocks;
    }

    /** Returns the number of keys, including deleted ones that a retained cut may still see. */
    public long getEntryCount() {
        return entryCount;
    }

    public void setRetention(Retention retention) {
        this.retention = retention;
    }

    /** Removes expired deletions and histories from at most {@code maxBlockCount} blocks. Returns whether more is due. */
    public boolean vacuum(int maxBlockCount) {
        boolean hasMore = recentBlocks.drain(retention.horizon(), maxBlockCount, this::vacuumBlock);
        return pinnedBlocks.drain(retention.getOldestCut(), maxBlockCount, this::vacuumBlock) || hasMore;
    }

    private boolean vacuumBlock(int id) {
        if (blocks.contains(id)) {
            if (!openBlock(id)) {
                return false;
            }
            rebuildEntries(_ -> true);
            finishBlock();
        }
        return true;
    }

    /** Points {@link #entry} at a block, or returns false if it is evicted. */
    final boolean openBlock(int id) {
        DiskBlock evicted = blocks.findEvicted(id);
        if (evicted != null) {
            missingBlocks.add(evicted);
            return false;
        }
        access.open(blocks, id, entry);
        openId = id;
        return true;
    }

    /** Finds a key in the open block, and returns whether its newest version has a value. */
    final boolean seekNewestValue(byte[] key, int from, int to) {
        isEntryFound = entry.seek(key, from, to);
        return isEntryFound && entry.seekVersion(Long.MAX_VALUE);
    }

    /** Adds a version to the key of the preceding {@link #seekNewestValue}. */
    final void writeVersion(byte[] key, int from, int to, long cut, byte[] value, int valueOffset, int valueLength) {
        newestCut = Math.max(newestCut, cut);
        builder.reset();
        builder.copyEntries(entry.bytes, entry.blockStart, entry.entryStart);
        builder.addVersion(cut <= retention.getOldestCut() ? 0 : cut, value, valueOffset, valueLength);
        if (isEntryFound) {
            builder.addHistory(entry, cut, retention);
            entryCount--;
        }
        if (builder.finishEntry(key, from, to)) {
            entryCount++;
        }
        builder.copyEntries(entry.bytes, isEntryFound ? entry.entryEnd : entry.entryStart, entry.blockEnd);
        finishBlock();
    }

    /** Fills {@link #builder} with the retained versions of the open block's entries that match {@code filter}. */
    final void rebuildEntries(Predicate<EntryCursor> filter) {
        builder.reset();
        entry.moveBefore(entry.blockStart);
        while (entry.nextEntry()) {
            if (!filter.test(entry)) {
                continue;
            }
            entry.nextVersion();
            if (entry.position == entry.entryEnd) {
                builder.copyEntries(entry.bytes, entry.entryStart, entry.entryEnd);
                continue;
            }
            builder.addRetainedVersions(entry, Long.MAX_VALUE, retention);
            if (!builder.finishEntry(entry.bytes, entry.keyStart, entry.keyEnd)) {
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

    private void finishBlock() {
        if (builder.getVacuumCut() > retention.horizon()) {
            recentBlocks.add(openId, newestCut);
        } else if (builder.getVacuumCut() > retention.getOldestCut()) {
            pinnedBlocks.add(openId, retention.horizon());
        }
        storeBlock(openId, builder.getBlock());
    }
}
