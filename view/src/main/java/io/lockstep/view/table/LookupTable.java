package io.lockstep.view.table;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.Lists;
import io.lockstep.protocol.layout.IndexLayout;
import io.lockstep.protocol.stream.ChangeFormat;
import io.lockstep.protocol.stream.ChangeReader;
import io.lockstep.view.memory.Arena;
import io.lockstep.view.memory.EpochReclaimer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Maps a join key to the rows of all the lookups that use it, its <em>members</em>, so that they share their cache
 * misses; see {@link BucketCursor}. It uses linear hashing: block ids are bucket numbers, and buckets split one by one.
 */
public final class LookupTable extends VersionedTable {
    private static final double KEYS_PER_BUCKET = 1.5;

    /** A bucket with more undo records is hot: it is vacuumed, and most changes copy the records without parsing them. */
    private static final int LONG_HISTORY_BYTES = 128;

    private static final int LONG_HISTORY_PRUNE_INTERVAL = 61;

    final int memberCount;

    private final int[] membersByLookupIndex;
    private final OverflowTable overflow;
    private final BucketEditor editor;
    private final int[] locatedIds = new int[PREFETCH_BATCH_SIZE];
    private List<LookupChange> pendingChanges = new ArrayList<>();
    private long changeCount;
    private volatile int bucketCount;

    /** Restores a table whose members are the lookups {@code lookupIndexes}, ascending. */
    LookupTable(
            EpochReclaimer reclaimer,
            WriteQuota quota,
            OverflowTable overflow,
            TableManifest manifest,
            List<Integer> lookupIndexes) {
        super(reclaimer, Arena.Pool.COMPACT, quota, manifest);
        this.overflow = overflow;

        membersByLookupIndex = IntStream.rangeClosed(0, lookupIndexes.getLast())
                .map(lookupIndexes::indexOf)
                .toArray();
        memberCount = lookupIndexes.size();
        editor = new BucketEditor(memberCount);
        for (long diskId : manifest.diskIds()) {
            blocks.addEvicted(diskId);
        }
        if (manifest.diskIds().length == 0) {
            blocks.add(BucketCursor.createEmptyBucket(), 0, BlockCursor.HEADER_BYTES);
        }
        bucketCount = blocks.getIdLimit();
        BitSet.valueOf(manifest.vacuumBits()).stream().forEach(this::scheduleVacuum);
        manifest.pendingChanges().forEach(change -> pendingChanges.add(LookupChange.fromPendingChange(change)));
    }

    /** Returns the lookups of each table: those with the same reference columns. A table follows those that it depends on. */
    public static List<List<Integer>> groupLookups(IndexLayout layout) {
        return List.copyOf(IntStream.range(0, layout.lookups().size())
                .boxed()
                .collect(Collectors.groupingBy(
                        index -> layout.lookups().get(index).referenceColumns(),
                        LinkedHashMap::new,
                        Collectors.toList()))
                .values());
    }

    @Override
    public Function<long[], TableManifest> captureManifest() {
        long capturedCount = entryCount;
        BitSet vacuumIds = copyVacuumIds();
        List<LookupChange> changes = List.copyOf(pendingChanges);
        return diskIds -> new TableManifest(
                capturedCount,
                diskIds,
                new byte[0],
                vacuumIds.toLongArray(),
                Lists.transform(changes, LookupChange::toPendingChange));
    }

    int getBucketCount() {
        return bucketCount;
    }

    static int findBucket(int hash, int count) {
        int highBit = Integer.highestOneBit(count);
        int bucket = hash & (2 * highBit - 1);
        // Branch-free, because the outcome is random: subtracts highBit if the bucket does not exist yet.
        return bucket - (highBit & ((count - 1 - bucket) >> (Integer.SIZE - 1)));
    }

    void queueChange(ChangeReader change, long cut) {
        recordCut(cut);
        pendingChanges.add(new LookupChange(
                cut,
                membersByLookupIndex[change.channel() - ChangeFormat.FIRST_LOOKUP_CHANNEL],
                change.payload(),
                change.keyOffset(),
                change.keyOffset() + change.keyLength(),
                change.valueOffset(),
                change.weight() > 0 ? change.valueLength() : BucketCursor.ABSENT));
    }

    @Override
    boolean applyPendingChanges() {
        if (pendingChanges.isEmpty() && bucketCount >= getTargetBucketCount()) {
            return true;
        }
        List<LookupChange> changes = pendingChanges;
        pendingChanges = new ArrayList<>();
        // Splits come first, or large buckets would use up every quota and keep growing.
        splitBuckets();
        Lists.partition(changes, PREFETCH_BATCH_SIZE).forEach(this::applyBatch);
        requestSplitSources();
        finishBatch();
        return pendingChanges.isEmpty();
    }

    @Override
    void releaseBuffers() {
        editor.releaseBuffers();
    }

    @Override
    boolean vacuumBlock(int id) {
        boolean isResident = copyBlock(id, editor.getSource());
        if (isResident) {
            editor.rebuild(_ -> true, retention);
            storeBucket(id);
            if (editor.getUndoBytes() > 0 && editor.getLastCut() > retention.horizon()) {
                scheduleVacuum(id);
            } else if (editor.getUndoBytes() > 0) {
                scheduleVacuumAfterPins(id);
            }
        }
        return isResident;
    }

    private void applyBatch(List<LookupChange> changes) {
        for (int i = 0; i < changes.size(); i++) {
            locatedIds[i] = findBucket(changes.get(i).hashKey(), bucketCount);
        }
        prefetchBlocks(locatedIds, 0, changes.size());
        for (int i = 0; i < changes.size(); i++) {
            applyChange(changes.get(i), locatedIds[i]);
        }
        splitBuckets();
    }

    private void applyChange(LookupChange change, int id) {
        if (!copyBlock(id, editor.getSource())) {
            pendingChanges.add(change);
            return;
        }
        boolean prunesLongHistory = ++changeCount % LONG_HISTORY_PRUNE_INTERVAL == 0;
        entryCount += editor.apply(change, retention, prunesLongHistory ? Integer.MAX_VALUE : LONG_HISTORY_BYTES);
        storeBucket(id);
        if (overflow.getEntryCount() > 0) {
            removeReplacedReference(change.cut());
        }
        if (editor.getUndoBytes() > (change.rowLength() == BucketCursor.ABSENT ? 0 : LONG_HISTORY_BYTES)) {
            scheduleVacuum(id);
        }
    }

    private void removeReplacedReference(long cut) {
        byte[] bucket = editor.getSource().array();
        int offset = editor.findReplacedRow();
        if (offset != BucketCursor.ABSENT && OverflowTable.isReference(bucket, offset)) {
            overflow.removeReference(bucket, offset, cut);
        }
    }

    /** A split moves keys only between resident buckets, so it cannot let a change overtake a deferred one. */
    private void splitBuckets() {
        while (bucketCount < getTargetBucketCount() && copyBlock(getSplitSource(bucketCount), editor.getSource())) {
            splitBucket(getSplitSource(bucketCount), bucketCount);
        }
    }

    /** Requests all the evicted buckets that must split, so that they are loaded together. */
    private void requestSplitSources() {
        splitBuckets();
        for (int target = bucketCount; target < Math.min(getTargetBucketCount(), 2L * bucketCount); target++) {
            if (getSplitSource(target) < bucketCount) {
                copyBlock(getSplitSource(target), editor.getSource());
            }
        }
    }

    /** Shrinks the source last, so a reader that misses a moved key then sees the new count and retries. */
    private void splitBucket(int source, int target) {
        editor.rebuild(moved -> findBucket(hashKey(moved), target + 1) == target, retention);
        int id = blocks.add(editor.getOutput().array(), 0, editor.getOutput().size());
        checkState(id == target, "bucket %s got block id %s", target, id);
        if (isVacuumScheduled(source)) {
            scheduleVacuum(target);
        }
        bucketCount = target + 1;
        editor.rebuild(kept -> findBucket(hashKey(kept), target + 1) == source, retention);
        storeBucket(source);
    }

    private void storeBucket(int id) {
        stagedBlocks.replace(id, editor.getOutput());
    }

    private int getTargetBucketCount() {
        return (int) (entryCount / KEYS_PER_BUCKET);
    }

    private static int hashKey(BucketCursor record) {
        return Keys.hash(record.bytes, record.keyStart, record.keyEnd);
    }

    private static int getSplitSource(int newBucket) {
        return newBucket - Integer.highestOneBit(newBucket);
    }
}
