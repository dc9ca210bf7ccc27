package io.lockstep.view.table;

import io.lockstep.protocol.stream.ChangeFormat;
import io.lockstep.runtime.codec.ByteReader;
import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.runtime.work.BackgroundScheduler;
import io.lockstep.storage.KeyCodec;
import io.lockstep.view.memory.EpochReclaimer;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A sorted multiset of rows in <em>chunks</em>, which are blocks of consecutive entries. Any number of rows may share an index key. */
public final class SortedTable extends EntryTable {

    /** Above every index key, because no value starts with this byte. */
    private static final int MAX_KEY_BYTE = 0xFF;

    private static final int MIN_ENTRY_BYTES = 24;
    private static final int NOT_LOCATED = -1;

    /** A batch that moves to another chunk fewer times is part of a sorted run. */
    private static final int MAX_RUN_CHUNK_COUNT = ChangeQueue.BATCH_SIZE / 8;

    /** The average length follows about this many recent insertions. */
    private static final int AVERAGED_ENTRY_COUNT = 64;

    /** A range of fewer chunks is read in a few milliseconds. */
    private static final int MIN_CHUNKS_PER_RANGE = 256;

    final Directory directory;
    final HeadIndex heads;

    /** The lookup that joins on the leading key, if any. A read fetches its bucket together with the head. */
    @Nullable
    LookupTable leadingKeyLookup;

    /** Null for a table of errors. */
    @Nullable
    AppliedChecksum checksum;

    private final EntryCursor addedEntry = new EntryCursor();
    private final SearchKey[] batchKeys = new SearchKey[ChangeQueue.BATCH_SIZE];
    private final int[] leadingValueEnds = new int[ChangeQueue.BATCH_SIZE];
    private final int[] unlocatedIndexes = new int[ChangeQueue.BATCH_SIZE];
    private final SearchKey scratchKey = new SearchKey();
    private final DirectoryItems newChunks = new DirectoryItems();
    private final ByteWriter lowerBound = new ByteWriter(0);
    private final ByteWriter upperBound = new ByteWriter(0);
    private final ByteWriter fences = new ByteWriter(0);
    private ChunkSplitter splitter;
    private int chunkCount;
    private int recentEntryBytes;
    private int lastChunkId = NOT_LOCATED;

    /** How often the changes of the last full batch moved to another chunk. */
    private int batchChunkCount = ChangeQueue.BATCH_SIZE;

    SortedTable(
            EpochReclaimer reclaimer,
            WriteQuota quota,
            TableManifest manifest,
            BlockKind kind,
            boolean isLeadingKeyDescending) {
        super(reclaimer, kind, quota, manifest);

        heads = new HeadIndex(blocks, isLeadingKeyDescending);
        splitter = new ChunkSplitter(heads);
        Arrays.setAll(batchKeys, _ -> new SearchKey());
        var chunks = new DirectoryItems();
        var separators = new ByteReader(manifest.separators());
        for (long diskId : manifest.diskIds()) {
            chunks.add(scratchKey.set(separators.readLengthPrefixed()), blocks.addEvicted(diskId));
        }
        if (chunks.size() == 0) {
            chunks.add(scratchKey, blocks.add(BlockFormat.createEmptyBlock(), 0, BlockFormat.HEADER_BYTES));
        }
        chunkCount = chunks.size();
        directory = new Directory(blocks, chunks);
        BitSet.valueOf(manifest.vacuumBits()).stream().forEach(this::scheduleVacuum);
    }

    /** Returns ascending keys that divide the table into at most {@code maxRangeCount} ranges. Only the writer may call it. */
    public List<byte[]> findSplitKeys(int maxRangeCount) {
        int rangeCount = Math.min(maxRangeCount, chunkCount / MIN_CHUNKS_PER_RANGE);
        return IntStream.range(1, rangeCount)
                .mapToObj(range -> directory.findKeyAtFraction((double) range / rangeCount))
                .toList();
    }

    @Override
    public Function<long[], TableManifest> captureManifest() {
        Directory.Snapshot snapshot = directory.takeSnapshot();
        long capturedCount = entryCount;
        BitSet vacuumIds = copyVacuumIds();
        byte[] pendingChanges = changes.copyChanges();
        return diskIds -> {
            LongArrayList orderedDiskIds = new LongArrayList(diskIds.length);
            BitSet vacuumIndexes = new BitSet();
            ByteWriter separators = new ByteWriter();
            snapshot.forEachChunk((bound, id) -> {
                BackgroundScheduler.yieldIfDue();
                vacuumIndexes.set(orderedDiskIds.size(), vacuumIds.get(id));
                orderedDiskIds.add(diskIds[id]);
                separators.writeLengthPrefixed(bound.array(), 0, bound.size());
            });
            return new TableManifest(
                    capturedCount,
                    orderedDiskIds.toLongArray(),
                    separators.toByteArray(),
                    vacuumIndexes.toLongArray(),
                    pendingChanges);
        };
    }

    /** Returns false if chunk {@code id} is in memory, and the directory leads a search for one of its rows elsewhere. */
    public boolean isChunkReachable(int id) {
        byte[] chunk = blocks.copyResidentBlock(id);
        if (chunk == null) {
            return true;
        }
        byte[] padded = Arrays.copyOf(chunk, chunk.length + BlockAccess.PADDING_BYTES);
        var entry = new EntryCursor();
        var key = new SearchKey();
        entry.open(padded, BlockFormat.getGapStart(chunk), chunk.length);
        for (boolean isFirst = true; entry.nextEntry(); isFirst = false) {
            // The directory is ordered, so the first and the last row stand for all.
            if (isFirst || entry.entryEnd == chunk.length) {
                key.set(padded, entry.keyStart, entry.rowEnd);
                if (directory.findBlockId(key) != id) {
                    return false;
                }
            }
        }
        return true;
    }

    @Override
    public void close() {
        heads.close();
        directory.close();
        super.close();
    }

    /** Returns whether {@code [from, to)} is exactly the rows of one leading key value. Thread-safe. */
    public boolean isRangeOfLeadingValue(byte[] from, byte @Nullable [] to) {
        return to != null && heads.isLeadingValue(from) && KeyCodec.isPrefixEnd(from, to);
    }

    /** Returns the slot of the bucket that {@link #leadingKeyLookup} has for {@code key}, or 0. Thread-safe. */
    long getLeadingKeyBucket(byte[] key) {
        return leadingKeyLookup == null ? 0 : leadingKeyLookup.getBucketSlot(key);
    }

    @Override
    void onTick(Executor background) {
        super.onTick(background);
        heads.onTick(chunkCount > 1 ? entryCount : 0, background);
        encodings.onTick(entryCount, background);
    }

    @Override
    void locateBatch(int count) {
        changes.separateMovedRows(count);
        for (int i = 0; i < count; i++) {
            EntryCursor change = changes.select(i);
            batchKeys[i].set(change.bytes, change.keyStart, change.rowEnd);
            leadingValueEnds[i] = heads.findLeadingValueEnd(change.bytes, change.keyStart, change.rowStart);
            batchHashes[i] = Keys.hashForCache(change.bytes, change.keyStart, leadingValueEnds[i]);
        }
        boolean isInRun = batchChunkCount < MAX_RUN_CHUNK_COUNT;
        batchChunkCount = ChangeQueue.BATCH_SIZE - count;
        if (isInRun) {
            Arrays.fill(batchIds, NOT_LOCATED);
            Arrays.fill(batchSlots, 0);
            return;
        }
        heads.prefetchHints(batchHashes, count, prefetcher);
        for (int i = 0; i < count; i++) {
            batchIds[i] = completesUpdate(i) ? NOT_LOCATED : HeadIndex.getBlockId(heads.findHint(batchHashes[i]));
        }
        loadBatchSlots(count);
        int unlocatedCount = 0;
        for (int i = 0; i < count; i++) {
            if (batchSlots[i] > 0 ? !BlockFormat.isWithinFences(batchSlots[i], batchKeys[i]) : !completesUpdate(i)) {
                unlocatedIndexes[unlocatedCount++] = i;
            }
        }
        if (unlocatedCount > 0) {
            directory.findBlockIds(batchKeys, unlocatedIndexes, unlocatedCount, batchIds);
            loadBatchSlots(count);
        }
    }

    @Override
    int applyChanges(int index, int count) {
        SearchKey key = batchKeys[index];
        int id = findChunkId(index);
        batchChunkCount += id == lastChunkId ? 0 : 1;
        lastChunkId = id;
        long block = findWritableBlock(id);
        if (block == 0) {
            return 0;
        }
        boolean isHead = BlockFormat.getLowerFenceLength(block) <= leadingValueEnds[index] - key.from
                || BlockFormat.isWithinFences(block, scratchKey.set(key.bytes, key.from, leadingValueEnds[index]));
        // Any other chunk is among the many rows of one value, which are only scanned.
        int maxEntryBytes = getSplitBytes(isHead ? blocks.getKind() : BlockKind.PAGE_CHUNKS);
        editor.open(id, block, maxEntryBytes);
        boolean isFound = editor.seek(key);
        int appliedCount = isFound || changes.isRemoval(index)
                ? changeEntry(index, count, block, isFound)
                : insertEntries(index, count, block, maxEntryBytes);

        boolean isRewritten = maintainChunk(id, key, maxEntryBytes, changes.isRemoval(index));
        if (isHead && isRewritten) {
            int headId = directory.findBlockId(scratchKey.set(key.bytes, key.from, leadingValueEnds[index]));
            heads.putHint(batchHashes[index], headId, maxEntryBytes / 2);
        } else if (isHead) {
            heads.putHint(batchHashes[index], id, editor.getEntryBytes());
        }
        return appliedCount;
    }

    @Override
    void invalidateEncodings(int index) {
        EntryCursor change = changes.select(index);
        scratchKey.set(change.bytes, change.keyStart, change.rowStart);
        encodings.invalidate(batchHashes[index], change.bytes, change.keyStart, leadingValueEnds[index], scratchKey);
    }

    @Override
    void storeVacuumedBlock(int id) {
        EntryCursor version = rewriter.selectAnyVersion();
        if (version != null) {
            storeRewrittenChunk(
                    id,
                    batchKeys[0].set(version.bytes, version.keyStart, version.rowEnd),
                    splitter.splitChunk(rewriter, getSplitBytes(BlockKind.PAGE_CHUNKS), false),
                    0);
        }
    }

    @Override
    void trimBuffers(int maxBytes) {
        super.trimBuffers(maxBytes);
        for (SearchKey key : batchKeys) {
            if (key.bytes.length > maxBytes) {
                key.clear();
            }
        }
        scratchKey.clear();
        lowerBound.resetAndTrim(maxBytes);
        upperBound.resetAndTrim(maxBytes);
        if (splitter.getVersionCount() > maxBytes / (2 * MIN_ENTRY_BYTES)) {
            splitter = new ChunkSplitter(heads);
        }
    }

    /** Returns whether a change inserts a row right after the deletion of one with the same leading value, so probably in the same chunk. */
    private boolean completesUpdate(int index) {
        return index > 0
                && batchHashes[index] == batchHashes[index - 1]
                && changes.isRemoval(index - 1)
                && !changes.isRemoval(index);
    }

    private int findChunkId(int index) {
        boolean isLocated = batchIds[index] != NOT_LOCATED;
        int id = isLocated ? batchIds[index] : lastChunkId;
        // An earlier change may have split or removed the chunk.
        long slot = id == NOT_LOCATED ? 0 : blocks.findSlot(id);
        boolean isRight = isLocated ? slot != 0 : slot > 0 && BlockFormat.isWithinFences(slot, batchKeys[index]);
        return isRight ? id : directory.findBlockId(batchKeys[index]);
    }

    /** Inserts a new row, and in the same edit the next changes that insert rows directly after it. Returns their count. */
    private int insertEntries(int index, int count, long block, int maxEntryBytes) {
        long cut = changes.select(index).readFirstCut();
        newEntry.reset();
        int next = index;
        do {
            EntryCursor change = changes.select(next++);
            recordInsertion(change.getEntryLength());
            newEntry.writeBytes(change.bytes, change.entryStart, change.getEntryLength());
        } while (next < count && newEntry.size() < maxEntryBytes && continuesInsertion(next, block, cut));
        replaceEntry(newEntry.array(), 0, newEntry.size(), cut);
        return next - index;
    }

    private boolean continuesInsertion(int index, long block, long cut) {
        SearchKey key = batchKeys[index];
        return batchIds[index] == batchIds[index - 1]
                && !changes.isRemoval(index)
                && batchKeys[index - 1].compareToRange(key.bytes, key.from, key.to) < 0
                && editor.precedesEntry(key)
                && BlockFormat.compareToUpperFence(block, key) < 0
                && changes.select(index).readFirstCut() == cut;
    }

    /** Applies the deletion of the found entry and the next change as one edit, if that inserts a row at the same position. */
    private boolean tryUpdateEntry(int index, long block) {
        if (!completesUpdate(index + 1) || changes.select(index).weight != editor.entry.weight) {
            return false;
        }
        long cut = changes.select(index).readFirstCut();
        EntryCursor insertion = changes.select(index + 1);
        if (insertion.readFirstCut() != cut
                || !editor.canReplaceBy(batchKeys[index + 1])
                || !BlockFormat.isWithinFences(block, batchKeys[index + 1])) {
            return false;
        }
        replaceEntry(insertion.bytes, insertion.entryStart, insertion.entryEnd, cut);
        return true;
    }

    /** Puts a range of entries in the position that {@link #editor} has found, and updates the checksum from those same bytes. */
    private void replaceEntry(byte[] source, int from, int to, long cut) {
        if (checksum != null) {
            EntryCursor replaced = editor.entry;
            if (editor.hasFoundEntry()) {
                checksum.addRow(
                        ChangeFormat.SPINE_CHANNEL, replaced, replaced.rowStart, replaced.rowEnd, -replaced.weight);
            }
            for (addedEntry.open(source, from, to); addedEntry.nextEntry(); ) {
                checksum.addRow(
                        ChangeFormat.SPINE_CHANNEL,
                        addedEntry,
                        addedEntry.rowStart,
                        addedEntry.rowEnd,
                        addedEntry.weight);
            }
            addedEntry.close();
        }
        editor.replaceEntry(source, from, to, cut, retention);
    }

    /** Splits or removes the chunk that has just been edited, and returns true, or else considers a vacuum. */
    private boolean maintainChunk(int id, SearchKey coveredKey, int maxEntryBytes, boolean wasRemoval) {
        if (editor.getEntryBytes() > maxEntryBytes
                || (editor.wasCopied() && editor.getUndoBytes() > ChunkSplitter.MAX_UNDO_BYTES)) {
            directory.prefetchPath(coveredKey);
            rewriter.loadBlock(blocks.getSlot(id), retention);
            IntArrayList partEnds = splitter.splitChunk(rewriter, maxEntryBytes, editor.wasAtEnd());
            storeRewrittenChunk(id, coveredKey, partEnds, editor.wasAtFront() ? maxEntryBytes / 4 : 0);
            return true;
        }
        if (editor.getEntryBytes() + editor.getUndoBytes() == 0) {
            removeEmptyChunk(id, coveredKey);
            return true;
        }
        if (editor.getUndoBytes() > 0 || wasRemoval) {
            trackOverhead(id);
        }
        return false;
    }

    private int getSplitBytes(BlockKind kind) {
        return kind.getSplitBytes(recentEntryBytes / AVERAGED_ENTRY_COUNT);
    }

    private void recordInsertion(int entryLength) {
        entryCount++;
        recentEntryBytes += recentEntryBytes == 0
                ? entryLength * AVERAGED_ENTRY_COUNT
                : entryLength - recentEntryBytes / AVERAGED_ENTRY_COUNT;
    }

    /** Changes the weight of an existing row, or replaces it. Returns the number of applied changes. */
    private int changeEntry(int index, int count, long block, boolean isFound) {
        if (isFound && index + 1 < count && tryUpdateEntry(index, block)) {
            return 2;
        }
        EntryCursor change = changes.select(index);
        long cut = change.readFirstCut();
        long addedWeight = changes.isRemoval(index) ? -change.weight : change.weight;
        long weight = (isFound ? editor.entry.weight : 0) + addedWeight;
        if (weight < 0) {
            throw new IllegalStateException(
                    "a change of weight %s at cut %s leaves weight %s".formatted(addedWeight, cut, weight));
        }
        newEntry.reset();
        if (weight > 0) {
            change.writeVersion(newEntry, weight, cut);
        }
        replaceEntry(newEntry.array(), 0, newEntry.size(), cut);
        return 1;
    }

    /** Replaces the chunk of {@code coveredKey} by the versions in {@link #rewriter}, with one chunk for each of {@code partEnds}. */
    private void storeRewrittenChunk(int id, SearchKey coveredKey, IntArrayList partEnds, int firstGapBytes) {
        if (rewriter.versionOffsets.isEmpty()) {
            removeEmptyChunk(id, coveredKey);
            return;
        }

        lowerBound.reset();
        upperBound.reset();
        upperBound.writeByte(MAX_KEY_BYTE);
        directory.copyBounds(coveredKey, lowerBound, upperBound);
        scratchKey.set(lowerBound.array(), 0, lowerBound.size());
        if (partEnds.size() == 1) {
            blocks.replace(id, buildChunk(scratchKey, 0, partEnds.getInt(0), firstGapBytes));
            return;
        }
        newChunks.clear();
        for (int part = 0, from = 0; part < partEnds.size(); from = partEnds.getInt(part++)) {
            if (part > 0) {
                scratchKey.set(rewriter.getBytes(), splitter.getSeparatorStart(from), splitter.getSeparatorEnd(from));
            }
            long block = buildChunk(scratchKey, from, partEnds.getInt(part), part == 0 ? firstGapBytes : 0);
            int partId = blocks.add(block);
            newChunks.add(scratchKey, partId);
            if (BlockFormat.getGapStart(block) - BlockFormat.getUndoStart(block)
                    > BlockFormat.getEntryBytes(block) / 4) {
                scheduleVacuum(partId);
            }
        }
        replaceChunk(id, coveredKey);
    }

    private long buildChunk(SearchKey lowerFence, int from, int to, int gapBytes) {
        fences.reset();
        int lowerLength = lowerFence.to - lowerFence.from;
        if (lowerLength > BlockFormat.MAX_FENCE_BYTES) {
            return rewriter.buildBlock(from, to, fences, 0, gapBytes);
        }
        fences.writeBytes(lowerFence.bytes, lowerFence.from, lowerLength);
        boolean isLast = to == rewriter.versionOffsets.size();
        int start = isLast ? 0 : splitter.getSeparatorStart(to);
        int end = isLast ? upperBound.size() : splitter.getSeparatorEnd(to);
        fences.writeBytes(
                isLast ? upperBound.array() : rewriter.getBytes(),
                start,
                Math.min(end - start, BlockFormat.MAX_FENCE_BYTES));
        return rewriter.buildBlock(from, to, fences, lowerLength, gapBytes);
    }

    private void removeEmptyChunk(int id, SearchKey coveredKey) {
        if (chunkCount == 1) {
            entryCount = 0;
            blocks.replace(id, blocks.copyToArena(BlockFormat.createEmptyBlock(), 0, BlockFormat.HEADER_BYTES));
        } else {
            newChunks.clear();
            replaceChunk(id, coveredKey);
        }
    }

    /** The {@link #newChunks} have new ids, so a reader with the previous directory still finds all rows under the old id. */
    private void replaceChunk(int id, SearchKey coveredKey) {
        chunkCount += newChunks.size() - 1;
        directory.replace(coveredKey, newChunks);
        blocks.remove(id);
    }
}
