package io.lockstep.view.table;

import com.google.common.collect.Lists;
import io.lockstep.protocol.stream.ChangeReader;
import io.lockstep.runtime.codec.ByteReader;
import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.view.memory.Arena;
import io.lockstep.view.memory.EpochReclaimer;
import io.lockstep.view.table.DirectoryNode.Item;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.Function;

/** A sorted multiset of rows in chunks of consecutive entries; see {@link ChunkCursor}. Any number of rows may share an index key. */
public final class SortedTable extends VersionedTable {

    /** A chunk is vacuumed when more than one in this many of its bytes are dead. Fewer stay until it is full. */
    private static final int DEAD_BYTES_DIVISOR = 4;

    private static final int SHORT_SEPARATOR_BYTES = 128;

    private static final int CHUNK_BYTES_PER_SEPARATOR_BYTE = 8;
    private static final int MAX_UNSPLIT_BYTES = 512 << 10;

    /** Reads and writes fetch whole chunks, so the best size depends on how much is read at once; see journal/view-hot-paths.md. */
    enum ChunkSize {
        FOR_ROWS(512, Arena.Pool.COMPACT),
        FOR_PAGES(1536, Arena.Pool.BULK);

        private final int maxBytes;
        private final Arena.Pool pool;

        ChunkSize(int maxBytes, Arena.Pool pool) {
            this.maxBytes = maxBytes;
            this.pool = pool;
        }
    }

    final EmptyChunks emptyChunks = new EmptyChunks();
    final Directory directory;
    final int maxChunkBytes;

    /** A split makes chunks of about this size or less. */
    private final int splitChunkBytes;

    private final ChunkEditor editor = new ChunkEditor();
    private final ChunkCursor entry = new ChunkCursor();
    private final ByteWriter splitChunk = new ByteWriter();
    private final SearchKey[] locatedKeys = new SearchKey[PREFETCH_BATCH_SIZE];
    private final long[] locatedIds = new long[PREFETCH_BATCH_SIZE];
    private List<RowChange> pendingChanges = new ArrayList<>();
    private int chunkCount;

    SortedTable(EpochReclaimer reclaimer, WriteQuota quota, TableManifest manifest, ChunkSize chunkSize) {
        super(reclaimer, chunkSize.pool, quota, manifest);
        maxChunkBytes = chunkSize.maxBytes;
        splitChunkBytes = maxChunkBytes * 7 / 8;
        List<Item> chunks = new ArrayList<>();
        ByteReader separators = new ByteReader(manifest.separators());
        for (long diskId : manifest.diskIds()) {
            chunks.add(Item.of(separators.readLengthPrefixed(), blocks.addEvicted(diskId)));
        }
        if (chunks.isEmpty()) {
            chunks.add(
                    Item.of(new byte[0], blocks.add(new byte[BlockCursor.HEADER_BYTES], 0, BlockCursor.HEADER_BYTES)));
        }
        directory = new Directory(blocks, chunks);
        chunkCount = chunks.size();
        BitSet.valueOf(manifest.vacuumBits()).stream().forEach(this::scheduleVacuum);
        manifest.pendingChanges()
                .forEach(change -> queueChange(change.cut(), change.keyAndRow(), change.keyLength(), change.weight()));
    }

    @Override
    public Function<long[], TableManifest> captureManifest() {
        Directory.Snapshot snapshot = directory.takeSnapshot();
        long capturedCount = entryCount;
        BitSet vacuumIds = copyVacuumIds();
        List<RowChange> changes = List.copyOf(pendingChanges);
        return diskIds -> {
            LongArrayList orderedDiskIds = new LongArrayList(diskIds.length);
            BitSet vacuumIndexes = new BitSet();
            ByteWriter separators = new ByteWriter();
            snapshot.forEachChunk(chunk -> {
                vacuumIndexes.set(orderedDiskIds.size(), vacuumIds.get((int) chunk.value()));
                orderedDiskIds.add(diskIds[(int) chunk.value()]);
                separators.writeLengthPrefixed(chunk.getLowerBound());
            });
            return new TableManifest(
                    capturedCount,
                    orderedDiskIds.toLongArray(),
                    separators.toByteArray(),
                    vacuumIndexes.toLongArray(),
                    Lists.transform(changes, RowChange::toPendingChange));
        };
    }

    @Override
    public void close() {
        directory.close();
        super.close();
    }

    void queueChange(ChangeReader change, long cut) {
        byte[] key = new byte[change.keyLength() + change.valueLength()];
        System.arraycopy(change.payload(), change.keyOffset(), key, 0, change.keyLength());
        System.arraycopy(change.payload(), change.valueOffset(), key, change.keyLength(), change.valueLength());
        queueChange(cut, key, change.keyLength(), change.weight());
    }

    private void queueChange(long cut, byte[] key, int indexKeyLength, long weight) {
        recordCut(cut);
        pendingChanges.add(new RowChange(cut, SearchKey.of(key), indexKeyLength, weight));
    }

    @Override
    boolean applyPendingChanges() {
        if (pendingChanges.isEmpty()) {
            return true;
        }
        List<RowChange> changes = pendingChanges;
        pendingChanges = new ArrayList<>();
        // The sort is stable, so the changes of one row stay in the order of their cuts.
        changes.sort((left, right) -> left.key().compareTo(right.key()));
        int[] ids = new int[changes.size()];
        int[] runStarts = new int[changes.size() + 1];
        int runCount = locateRuns(changes, ids, runStarts);
        for (int run = 0; run < runCount; run++) {
            if (run % PREFETCH_BATCH_SIZE == 0) {
                prefetchBlocks(ids, run, Math.min(runCount, run + PREFETCH_BATCH_SIZE));
            }
            applyRun(ids[run], changes, runStarts[run], runStarts[run + 1]);
        }
        finishBatch();
        return pendingChanges.isEmpty();
    }

    @Override
    void releaseBuffers() {
        editor.releaseBuffers();
        entry.releaseBlock();
        splitChunk.resetAndTrim(ChunkEditor.MAX_IDLE_BUFFER_BYTES);
    }

    @Override
    boolean vacuumBlock(int id) {
        if (!copyBlock(id, editor.getChunk())) {
            return false;
        }
        openChunk(editor.getChunk());
        if (entry.nextEntry()) {
            SearchKey coveredKey = SearchKey.of(Arrays.copyOfRange(entry.bytes, entry.keyStart, entry.keyEnd));
            entryCount += editor.prune(retention);
            if (needsVacuum(editor.getPinnedDeadBytes(), editor.getChunk())) {
                scheduleVacuumAfterPins(id);
            }
            storeOrRemoveChunk(id, coveredKey);
        }
        return true;
    }

    /**
     * Divides sorted changes into runs with one chunk each, and returns their count. Applying a run outdates no other,
     * because the range of a chunk never shrinks.
     */
    private int locateRuns(List<RowChange> changes, int[] ids, int[] runStarts) {
        int runCount = 0;
        for (int first = 0; first < changes.size(); first += PREFETCH_BATCH_SIZE) {
            int count = Math.min(PREFETCH_BATCH_SIZE, changes.size() - first);
            for (int i = 0; i < count; i++) {
                locatedKeys[i] = changes.get(first + i).key();
            }
            directory.findBlockIds(locatedKeys, count, locatedIds);
            for (int i = 0; i < count; i++) {
                if (runCount == 0 || ids[runCount - 1] != locatedIds[i]) {
                    ids[runCount] = (int) locatedIds[i];
                    runStarts[runCount++] = first + i;
                }
            }
        }
        runStarts[runCount] = changes.size();
        return runCount;
    }

    private void applyRun(int id, List<RowChange> changes, int from, int to) {
        if (!copyBlock(id, editor.getChunk())) {
            pendingChanges.addAll(changes.subList(from, to));
            return;
        }
        entryCount += editor.merge(changes, from, to, retention);
        SearchKey coveredKey = changes.get(from).key();
        if (editor.getChunk().size() > maxChunkBytes) {
            entryCount += editor.prune(retention);
            if (editor.getChunk().size() > splitChunkBytes) {
                replaceChunk(id, coveredKey, splitEditedChunk());
                return;
            }
        }
        storeOrRemoveChunk(id, coveredKey);
    }

    private void storeOrRemoveChunk(int id, SearchKey coveredKey) {
        ByteWriter chunk = editor.getChunk();
        if (chunk.size() == BlockCursor.HEADER_BYTES && chunkCount > 1) {
            replaceChunk(id, coveredKey, List.of());
        } else {
            stagedBlocks.replace(id, chunk);
            trackDeadEntries(id, chunk);
        }
    }

    /** The new chunks have new ids, so a reader with the previous directory still finds all rows under the old id. */
    private void replaceChunk(int id, SearchKey coveredKey, List<Item> chunks) {
        directory.replace(coveredKey, chunks);
        blocks.remove(id);
        chunkCount += chunks.size() - 1;
    }

    private List<Item> splitEditedChunk() {
        ByteWriter source = editor.getChunk();
        List<Item> chunks = new ArrayList<>();
        byte[] lowerBound = {};
        for (int start = BlockCursor.HEADER_BYTES; start < source.size(); ) {
            Boundary boundary = findBoundary(source, start);
            chunks.add(Item.of(lowerBound, addChunk(source, start, boundary.offset())));
            lowerBound = Arrays.copyOfRange(
                    source.array(), boundary.keyStart(), boundary.keyStart() + boundary.separatorLength());
            start = boundary.offset();
        }
        return chunks;
    }

    /** The start of an entry, whose first {@code separatorLength} key bytes are above the previous key. */
    private record Boundary(int offset, int keyStart, int separatorLength) {}

    /**
     * Returns the end of a chunk that starts at {@code start}. Among the acceptable sizes it prefers a short separator,
     * so that the rows of one leading key value, which are read together, tend to start a chunk.
     */
    private Boundary findBoundary(ByteWriter source, int start) {
        int remainingBytes = source.size() - start;
        int targetBytes = remainingBytes / Math.ceilDiv(remainingBytes, splitChunkBytes - BlockCursor.HEADER_BYTES);
        var best = new Boundary(source.size(), 0, 0);
        long bestCost = Long.MAX_VALUE;
        openChunk(source);
        entry.moveBefore(start);
        entry.nextEntry();
        while (targetBytes < remainingBytes
                && entry.entryEnd < source.size()
                && (entry.entryStart - start < maxChunkBytes || bestCost == Long.MAX_VALUE)) {
            int previousKeyStart = entry.keyStart;
            int previousKeyEnd = entry.keyEnd;
            entry.nextEntry();
            int size = entry.entryStart - start;
            int distance = Math.abs(size - targetBytes);
            int separatorLength = 1
                    + Arrays.mismatch(
                            entry.bytes, previousKeyStart, previousKeyEnd, entry.bytes, entry.keyStart, entry.keyEnd);
            boolean isAcceptable = distance <= targetBytes / 2 && size + BlockCursor.HEADER_BYTES <= maxChunkBytes;
            long cost = ((long) (isAcceptable ? separatorLength : Integer.MAX_VALUE) << Integer.SIZE) + distance;
            if (cost < bestCost && allowsSeparator(separatorLength, size)) {
                bestCost = cost;
                best = new Boundary(entry.entryStart, entry.keyStart, separatorLength);
            }
        }
        return best;
    }

    /** The directory is never evicted, so a long separator, such as between two versions of a row, needs a large chunk. */
    private static boolean allowsSeparator(int separatorLength, int chunkBytes) {
        return separatorLength <= SHORT_SEPARATOR_BYTES
                || chunkBytes >= Math.min(MAX_UNSPLIT_BYTES, (long) separatorLength * CHUNK_BYTES_PER_SEPARATOR_BYTE);
    }

    private int addChunk(ByteWriter source, int from, int to) {
        int deadBytes = 0;
        entry.open(source.array(), 0, to);
        entry.moveBefore(from);
        while (entry.nextEntry()) {
            deadBytes += entry.weight == 0 ? entry.entryEnd - entry.entryStart : 0;
        }
        splitChunk.reset();
        BlockCursor.writeHeader(splitChunk, entry.getLastCut(), deadBytes);
        splitChunk.writeBytes(source.array(), from, to - from);
        int id = blocks.add(splitChunk.array(), 0, splitChunk.size());
        trackDeadEntries(id, splitChunk);
        return id;
    }

    private void trackDeadEntries(int id, ByteWriter chunk) {
        openChunk(chunk);
        boolean hasRow = false;
        while (!hasRow && entry.nextEntry()) {
            hasRow = entry.weight > 0;
        }
        emptyChunks.set(id, hasRow ? 0 : entry.getLastCut());
        if (needsVacuum(entry.getDeadBytes(), chunk)) {
            scheduleVacuum(id);
        }
    }

    private static boolean needsVacuum(int deadBytes, ByteWriter chunk) {
        return deadBytes > (chunk.size() - BlockCursor.HEADER_BYTES) / DEAD_BYTES_DIVISOR;
    }

    private void openChunk(ByteWriter chunk) {
        entry.open(chunk.array(), 0, chunk.size());
    }
}
