package io.lockstep.view.table;

import static com.google.common.base.Preconditions.checkState;

import io.lockstep.protocol.stream.ChangeFormat;
import io.lockstep.protocol.stream.ChangeReader;
import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.view.memory.Arena;
import io.lockstep.view.memory.EpochReclaimer;
import io.lockstep.view.memory.Prefetcher;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * Maps a join key to the rows of all the lookups that use it, its <em>members</em>, so that they share their cache
 * misses. It uses linear hashing: block ids are <em>bucket</em> numbers, and buckets split one by one.
 *
 * <pre>
 * row of an entry   for each member: big-endian short length of its row plus 1, or 0 if it has none; that row
 * </pre>
 */
public final class LookupTable extends EntryTable {

    static final int MEMBER_HEADER_BYTES = Short.BYTES;

    private static final int KEYS_PER_BUCKET = 2;

    final int memberCount;

    private final int[] membersByLookupIndex;
    private final int[] channelsByMember;
    private final OverflowTable overflow;
    private final AppliedChecksum checksum;
    private final byte[] emptyRow;
    private final ByteWriter noFences = new ByteWriter(0);
    private volatile int bucketCount;

    /** Restores a table whose members are the lookups {@code lookupIndexes}, ascending. */
    LookupTable(
            EpochReclaimer reclaimer,
            WriteQuota quota,
            OverflowTable overflow,
            AppliedChecksum checksum,
            TableManifest manifest,
            List<Integer> lookupIndexes) {
        super(reclaimer, BlockKind.ofBuckets(lookupIndexes.size()), quota, manifest);
        this.overflow = overflow;
        this.checksum = checksum;
        channelsByMember = lookupIndexes.stream()
                .mapToInt(index -> ChangeFormat.FIRST_LOOKUP_CHANNEL + index)
                .toArray();
        membersByLookupIndex = IntStream.rangeClosed(0, lookupIndexes.getLast())
                .map(lookupIndexes::indexOf)
                .toArray();
        memberCount = lookupIndexes.size();
        emptyRow = new byte[memberCount * MEMBER_HEADER_BYTES];
        for (long diskId : manifest.diskIds()) {
            blocks.addEvicted(diskId);
        }
        if (manifest.diskIds().length == 0) {
            blocks.add(BlockFormat.createEmptyBlock(), 0, BlockFormat.HEADER_BYTES);
        }
        bucketCount = blocks.getIdLimit();
        BitSet.valueOf(manifest.vacuumBits()).stream().forEach(this::scheduleVacuum);
    }

    @Override
    public Function<long[], TableManifest> captureManifest() {
        long capturedCount = entryCount;
        BitSet vacuumIds = copyVacuumIds();
        byte[] pendingChanges = changes.copyChanges();
        return diskIds ->
                new TableManifest(capturedCount, diskIds, new byte[0], vacuumIds.toLongArray(), pendingChanges);
    }

    static int findBucket(int hash, int count) {
        int highBit = Integer.highestOneBit(count);
        int bucket = hash & (2 * highBit - 1);
        // Branch-free, because the outcome is random: subtracts highBit if the bucket does not exist yet.
        return bucket - (highBit & ((count - 1 - bucket) >> (Integer.SIZE - 1)));
    }

    /** Returns the length of the row of the member at {@code offset}, or -1 if it has none. */
    static int getMemberRowLength(byte[] bytes, int offset) {
        return ((bytes[offset] << Byte.SIZE) | (bytes[offset + 1] & 0xFF)) - 1;
    }

    static int skipMember(byte[] bytes, int offset) {
        return offset + MEMBER_HEADER_BYTES + Math.max(getMemberRowLength(bytes, offset), 0);
    }

    /** Adds the header of a resident bucket, and the entries of a typical one. */
    static void addBucketLines(long bucket, Prefetcher prefetcher) {
        prefetcher.addAddress(Arena.getAddress(bucket));
        prefetcher.addLines(bucket, Arena.getLength(bucket) - 1 - 2 * Prefetcher.CACHE_LINE_BYTES, 3);
    }

    int getBucketCount() {
        return bucketCount;
    }

    /** Returns the slot of the bucket of {@code key}, unless a split is moving it. Thread-safe. */
    long getBucketSlot(byte[] key) {
        return blocks.getSlot(findBucket(Keys.hash(key, 0, key.length), bucketCount));
    }

    void queueChange(ChangeReader change, long cut) {
        queueChange(change, cut, membersByLookupIndex[change.channel() - ChangeFormat.FIRST_LOOKUP_CHANNEL]);
    }

    @Override
    void onTick(Executor background) {
        super.onTick(background);
        encodings.onTick(entryCount, background);
    }

    @Override
    void locateBatch(int count) {
        for (int i = 0; i < count; i++) {
            EntryCursor change = changes.select(i);
            batchIds[i] = findBucket(hashKey(change), bucketCount);
            batchHashes[i] = Keys.hashForCache(change.bytes, change.keyStart, change.rowStart);
        }
        loadBatchSlots(count);
    }

    @Override
    int applyChanges(int index, int count) {
        int id = batchIds[index];
        long block = findWritableBlock(id);
        if (block == 0) {
            return 0;
        }
        EntryCursor change = changes.select(index);
        editor.open(id, block, 0);
        boolean isFound = editor.findKey(change);
        buildEntry(change, changes.getMember(index), changes.isRemoval(index), isFound);
        editor.replaceEntry(newEntry.array(), 0, newEntry.size(), change.readFirstCut(), retention);
        entryCount += Integer.signum(newEntry.size()) - (isFound ? 1 : 0);

        if (changes.isRemoval(index)
                || (editor.wasCopied() && editor.hasReplacedWideEntry() && editor.getUndoBytes() > 0)) {
            scheduleVacuum(id);
        } else {
            trackOverhead(id);
        }
        return 1;
    }

    @Override
    void invalidateEncodings(int index) {
        EntryCursor change = changes.select(index);
        encodings.invalidate(batchHashes[index], change.bytes, change.keyStart, change.rowStart, null);
    }

    @Override
    void storeVacuumedBlock(int id) {
        blocks.replace(id, rewriter.buildBlock(0, rewriter.versionOffsets.size(), noFences, 0, 0));
    }

    /** A split moves keys only between resident buckets, so it cannot let a change overtake a deferred one. */
    @Override
    void rebalanceBlocks() {
        long targetCount = entryCount / KEYS_PER_BUCKET;
        for (long block; bucketCount < targetCount && (block = findWritableBlock(getSplitSource(bucketCount))) != 0; ) {
            splitBucket(block, getSplitSource(bucketCount), bucketCount);
        }
    }

    @Override
    boolean applyPendingChanges() {
        boolean isComplete = super.applyPendingChanges();
        rebalanceBlocks();
        // Requests all the evicted buckets that must split, so that they are loaded together.
        for (int target = bucketCount;
                target < Math.min(entryCount / KEYS_PER_BUCKET, 2L * bucketCount) && !quota.isExhausted();
                target++) {
            if (getSplitSource(target) < bucketCount) {
                findWritableBlock(getSplitSource(target));
            }
        }
        return isComplete;
    }

    /** Sets {@link #newEntry} to the entry of the key after {@code change}, or to nothing if no member has a row. */
    private void buildEntry(EntryCursor change, int member, boolean isRemoval, boolean isFound) {
        EntryCursor previous = editor.entry;

        byte[] bytes = isFound ? previous.bytes : emptyRow;
        int rowStart = isFound ? previous.rowStart : 0;
        int rowEnd = isFound ? previous.rowEnd : emptyRow.length;
        int memberStart = rowStart;
        for (int i = 0; i < member; i++) {
            memberStart = skipMember(bytes, memberStart);
        }
        int memberEnd = skipMember(bytes, memberStart);
        long cut = change.readFirstCut();
        if (getMemberRowLength(bytes, memberStart) > 0
                && OverflowTable.isReference(bytes, memberStart + MEMBER_HEADER_BYTES)) {
            overflow.removeReference(bytes, memberStart + MEMBER_HEADER_BYTES, cut);
        }
        if (getMemberRowLength(bytes, memberStart) >= 0) {
            checksum.addRow(channelsByMember[member], previous, memberStart + MEMBER_HEADER_BYTES, memberEnd, -1);
        }
        if (!isRemoval) {
            checksum.addRow(channelsByMember[member], change, change.rowStart, change.rowEnd, 1);
        }
        int valueLength = change.rowEnd - change.rowStart;
        int rowLength = memberStart - rowStart + MEMBER_HEADER_BYTES + valueLength + rowEnd - memberEnd;
        newEntry.reset();
        EntryCursor.writeHeader(newEntry, change.rowStart - change.keyStart, rowLength, 1, cut);
        newEntry.writeBytes(change.bytes, change.keyStart, change.rowStart - change.keyStart);
        newEntry.writeBytes(bytes, rowStart, memberStart - rowStart);
        newEntry.writeShort(isRemoval ? 0 : valueLength + 1);
        newEntry.writeBytes(change.bytes, change.rowStart, valueLength);
        newEntry.writeBytes(bytes, memberEnd, rowEnd - memberEnd);
        if (isRemoval
                && Arrays.equals(
                        newEntry.array(), newEntry.size() - rowLength, newEntry.size(), emptyRow, 0, emptyRow.length)) {
            newEntry.reset();
        } else {
            EntryCursor.writeFirstCut(newEntry, cut);
        }
    }

    /** Shrinks the source last, so a reader that misses a moved key then sees the new count and retries. */
    private void splitBucket(long block, int source, int target) {
        quota.consume(Arena.getLength(block));
        rewriter.loadBlock(block, retention);
        int count = rewriter.versionOffsets.size();
        int movedCount = 0;
        for (int i = 0; i < count; i++) {
            if (findBucket(hashKey(rewriter.selectVersion(i)), target + 1) == target) {
                IntArrays.swap(rewriter.versionOffsets.elements(), i, movedCount++);
            }
        }
        int id = blocks.add(rewriter.buildBlock(0, movedCount, noFences, 0, 0));
        checkState(id == target, "bucket %s got block id %s", target, id);
        if (isVacuumScheduled(source)) {
            scheduleVacuum(target);
        }
        bucketCount = target + 1;
        blocks.replace(source, rewriter.buildBlock(movedCount, count, noFences, 0, 0));
    }

    private static int hashKey(EntryCursor entry) {
        return Keys.hash(entry.bytes, entry.keyStart, entry.rowStart);
    }

    private static int getSplitSource(int newBucket) {
        return newBucket - Integer.highestOneBit(newBucket);
    }
}
