package io.lockstep.view.table;

import static java.util.Objects.requireNonNull;

import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.view.memory.Arena;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import org.jspecify.annotations.Nullable;

/**
 * Iterates over a key range of a {@link SortedTable} at one cut, in either direction. Reusable, and used by one reader.
 * Offsets refer to the buffer of the {@link BlockAccess}, where visible rows stay until {@link #releaseRows}.
 */
public final class RowCursor {
    private static final int MAX_DEPTH = 12;
    private static final int NO_CHUNK = -1;
    /** After so many empty chunks the cursor stops at a <em>marker</em>: an entry of weight 0 at which the caller can end its page. */
    private static final int MAX_SKIPPED_CHUNKS = 64;

    /** Finding a chunk empty takes about as long as copying this much. */
    private static final int SKIP_COST_BYTES = 1024;

    /** {@link #openBeforeKey} expects rows of at most this size. */
    private static final int SHORT_RANGE_BYTES = 384;

    private final BlockAccess access;
    private final EntryCursor entry = new EntryCursor();
    private final SearchKey from = new SearchKey();
    private final SearchKey to = new SearchKey();
    private final ByteWriter resumeKey = new ByteWriter();
    private final long[] pathNodes = new long[MAX_DEPTH];
    private final int[] pathIndexes = new int[MAX_DEPTH];

    /** The entries that a reverse scan has yet to visit, relative to the start of the current chunk. */
    private final IntArrayList remainingOffsets = new IntArrayList();

    private @Nullable SortedTable table;
    private long cut;
    private boolean hasUpperBound;
    private boolean isReverse;

    /** The handle of the current chunk if the {@link HeadIndex} has found it, so that there is no path yet; otherwise 0. */
    private long head;

    /** Whether the buffer has only the first entries of the head. */
    private boolean isHeadTruncated;

    private long lastCut;
    private int chunkId;
    private int chunkStart;
    private int leafDepth;

    /** The end of the last chunk in the buffer that has a visible row. */
    private int retainedEnd;

    @SuppressWarnings("UnusedVariable") // See Arena.prefetch.
    private int prefetchSink;

    public RowCursor(BlockAccess access) {
        this.access = access;
    }

    /** Positions the cursor before the first entry of {@code [lowerBound, upperBound)} in the given direction. */
    public void open(
            SortedTable source, byte[] lowerBound, byte @Nullable [] upperBound, boolean reverse, long readCut) {
        start(source, lowerBound, reverse, readCut);
        hasUpperBound = upperBound != null;
        if (upperBound != null) {
            to.set(upperBound);
        }
        if (reverse) {
            openChunk(descend(source.directory.getRoot(), 0, hasUpperBound ? to : null));
        } else if (source.heads.isLeadingValue(lowerBound)) {
            openHead(source, lowerBound, Integer.MAX_VALUE);
        } else {
            openChunk(descend(source.directory.getRoot(), 0, from));
            skipEntriesBelowRange();
        }
    }

    /** Positions the cursor before the few rows of {@code leadingValue} that are below the key in the given range of {@code bytes}. */
    public void openBeforeKey(
            SortedTable source, byte[] leadingValue, byte[] bytes, int keyStart, int keyEnd, long readCut) {
        start(source, leadingValue, false, readCut);
        hasUpperBound = true;
        to.set(bytes, keyStart, keyEnd);
        openHead(source, leadingValue, SHORT_RANGE_BYTES);
    }

    /** Returns the last cut that had changed any chunk which the cursor has read since it was opened. */
    public long getLastCut() {
        return lastCut;
    }

    /** Moves to the next row or marker in the range. */
    public boolean next() {
        if (isReverse) {
            return moveBackward();
        }
        while (!entry.nextEntry()) {
            if (!(head != 0 ? leaveHead() : openAdjacentChunk())) {
                return false;
            }
        }
        retainedEnd = entry.limit;
        return isBelowUpperBound();
    }

    /** Returns the multiplicity of the current row, or 0 for a marker. */
    public long getWeight() {
        return entry.weight;
    }

    /** Removes everything but the current chunk from the buffer, which invalidates all offsets. */
    public void releaseRows() {
        int nextOffset = entry.entryEnd - chunkStart;
        int length = entry.limit - chunkStart;
        if (chunkStart > 0) {
            System.arraycopy(access.getBytes(), chunkStart, access.getBytes(), 0, length);
        }
        access.setSize(length);
        entry.open(access.getBytes(), nextOffset, length);
        chunkStart = 0;
        retainedEnd = 0;
    }

    public int getKeyStart() {
        return entry.keyStart;
    }

    /** Returns the end of the index key, which is the start of the row. */
    public int getRowStart() {
        return entry.rowStart;
    }

    public int getRowEnd() {
        return entry.rowEnd;
    }

    private void start(SortedTable source, byte[] lowerBound, boolean reverse, long readCut) {
        table = source;
        from.set(lowerBound);
        cut = readCut;
        isReverse = reverse;
        retainedEnd = 0;
        head = 0;
        lastCut = 0;
    }

    private boolean isBelowUpperBound() {
        return !hasUpperBound || entry.compareEntryKey(to) < 0;
    }

    private boolean moveBackward() {
        while (remainingOffsets.isEmpty()) {
            if (!openAdjacentChunk()) {
                return false;
            }
        }
        entry.moveTo(chunkStart + remainingOffsets.popInt());
        retainedEnd = entry.limit;
        return entry.compareEntryKey(from) >= 0;
    }

    private void skipEntriesBelowRange() {
        entry.seek(from);
        entry.moveBefore(entry.entryStart);
    }

    /** Opens the chunk in which the rows of the leading key value {@code key} start. */
    private void openHead(SortedTable source, byte[] key, int expectedBytes) {
        long hash = Keys.hashForCache(key, 0, key.length);
        long bucket = source.getLeadingKeyBucket(key);
        long hint = source.heads.findHint(hash);
        long slot = hint == HeadIndex.NO_HINT ? 0 : source.blocks.findSlot(HeadIndex.getBlockId(hint));
        prefetchSink += bucket > 0 ? Arena.prefetchSmall(bucket) : 0;
        if (slot > 0) {
            int entryBytes = HeadIndex.getEntryBytes(hint);
            int gapEnd = Arena.getLength(slot) - entryBytes;
            prefetchSink += Arena.prefetchStart(slot)
                    + Arena.prefetch(slot, gapEnd, gapEnd + Math.min(entryBytes, expectedBytes));
        }
        if (slot > 0 && BlockFormat.isWithinFences(slot, from)) {
            head = slot;
            chunkId = HeadIndex.getBlockId(hint);
            copyHead(expectedBytes);
        } else {
            openChunk(descend(source.directory.getRoot(), 0, from));
            source.heads.putHint(hash, chunkId, entry.limit - chunkStart);
        }
        skipEntriesBelowRange();
    }

    private void copyHead(int maxBytes) {
        chunkStart = 0;
        access.setSize(0);
        isHeadTruncated = access.appendResidentEntries(head, cut, maxBytes);
        lastCut = access.getLastCut();
        if (isHeadTruncated) {
            entry.open(access.getBytes(), 0, maxBytes - EntryCursor.MAX_HEADER_BYTES);
            boolean isWhole = true;
            while (isWhole) {
                isWhole = entry.nextEntry() && entry.entryEnd <= maxBytes;
            }
            access.setSize(entry.entryStart);
        }
        openCopiedEntries();
    }

    /** Continues after the last entry of the head, through the directory. Returns false if the range ends there. */
    private boolean leaveHead() {
        if (!isHeadTruncated && hasUpperBound && BlockFormat.compareToUpperFence(head, to) <= 0) {
            return false;
        }
        head = 0;
        entry.moveBefore(chunkStart);
        while (entry.entryEnd < entry.limit) {
            entry.nextEntry();
        }
        if (entry.limit > chunkStart && entry.compareEntryKey(from) >= 0) {
            resumeKey.resetAndTrim();
            resumeKey.writeBytes(entry.bytes, entry.keyStart, entry.rowEnd - entry.keyStart);
            resumeKey.writeByte(0);
            from.set(resumeKey.array(), 0, resumeKey.size());
        }
        int id = descend(requireNonNull(table).directory.getRoot(), 0, from);
        // The ids differ only if the writer has replaced the head meanwhile.
        if (isHeadTruncated || id != chunkId) {
            openChunk(id);
            skipEntriesBelowRange();
        }
        return true;
    }

    private boolean openAdjacentChunk() {
        for (int skippedCount = 0; skippedCount < MAX_SKIPPED_CHUNKS; skippedCount++) {
            int id = moveToAdjacentChunk();
            if (id == NO_CHUNK || access.hasMissed()) {
                return false;
            }
            openChunk(id);
            if (entry.limit > chunkStart) {
                return true;
            }
            access.addWork(SKIP_COST_BYTES);
        }
        appendMarker();
        return true;
    }

    /** Gives the current chunk, which is empty, a marker whose key is the chunk's lower bound. */
    private void appendMarker() {
        var key = new ByteWriter();
        for (int depth = 0; depth <= leafDepth; depth++) {
            if (pathIndexes[depth] > 0) {
                DirectoryNode.copyLowerBound(pathNodes[depth], pathIndexes[depth], key);
            }
        }
        var header = new ByteWriter();
        EntryCursor.writeHeader(header, key.size(), 0, 0, 0);
        access.appendBytes(header.array(), 0, header.size());
        access.appendBytes(key.array(), 0, key.size());
        openCopiedEntries();
    }

    private int moveToAdjacentChunk() {
        for (int depth = leafDepth; depth >= 0; depth--) {
            int index = pathIndexes[depth] + (isReverse ? -1 : 1);
            long node = pathNodes[depth];
            if (index >= 0 && index < DirectoryNode.getItemCount(node)) {
                if (isBeyondRange(node, index)) {
                    return NO_CHUNK;
                }
                pathIndexes[depth] = index;
                long value = DirectoryNode.getValue(node, index);
                return depth == leafDepth ? (int) value : descend(value, depth + 1, null);
            }
        }
        return NO_CHUNK;
    }

    private boolean isBeyondRange(long node, int index) {
        return isReverse
                ? DirectoryNode.startsAtOrBelow(node, index + 1, from)
                : hasUpperBound && DirectoryNode.startsAtOrAbove(node, index, to);
    }

    /** Moves to the chunk of {@code key} under {@code root}, or without a key to the first one in scan direction. */
    private int descend(long root, int rootDepth, @Nullable SearchKey key) {
        long node = root;
        for (int depth = rootDepth; ; depth++) {
            prefetchSink += Arena.prefetch(node, 0, DirectoryNode.SEARCHED_BYTES);
            int index = key != null
                    ? DirectoryNode.findFloor(node, key)
                    : isReverse ? DirectoryNode.getItemCount(node) - 1 : 0;
            pathNodes[depth] = node;
            pathIndexes[depth] = index;
            long value = DirectoryNode.getValue(node, index);
            if (DirectoryNode.isLeaf(node)) {
                leafDepth = depth;
                return (int) value;
            }
            node = value;
        }
    }

    private void openChunk(int id) {
        BlockTable blocks = requireNonNull(table).blocks;
        chunkId = id;
        chunkStart = retainedEnd;
        access.setSize(chunkStart);
        access.appendEntries(blocks, id, blocks.getSlot(id), cut);
        lastCut = Math.max(lastCut, access.getLastCut());
        openCopiedEntries();
    }

    private void openCopiedEntries() {
        entry.open(access.getBytes(), chunkStart, access.getSize());
        if (isReverse) {
            remainingOffsets.clear();
            while (entry.nextEntry() && isBelowUpperBound()) {
                remainingOffsets.push(entry.entryStart - chunkStart);
            }
        }
    }
}
