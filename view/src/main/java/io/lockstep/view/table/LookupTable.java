package io.lockstep.view.table;

import static com.google.common.base.Preconditions.checkState;

import io.lockstep.protocol.stream.ChangeReader;
import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.view.memory.EpochReclaimer;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.function.Function;

/** Maps a join key to the rows of all the lookups that use it, so that they share their cache misses. An entry's key is the join key and one byte for the lookup's channel. The table uses linear hashing: block ids are bucket numbers, and buckets split one by one. */
public final class LookupTable extends VersionedTable {
    private static final int ENTRIES_PER_BUCKET = 3;
    static final int PREFETCH_BYTES = 128;

    private volatile int bucketCount;

    public LookupTable(EpochReclaimer reclaimer, Set<DiskBlock> missingBlocks, TableManifest manifest) {
        super(reclaimer, missingBlocks, manifest.entryCount());
        for (long diskId : manifest.diskIds()) {
            blocks.addEvicted(diskId);
        }
        if (manifest.diskIds().length == 0) {
            blocks.add(new byte[0], 0, 0);
        }
        bucketCount = blocks.getIdLimit();
    }

    int findBucket(int hash) {
        return findBucket(hash, bucketCount);
    }

    private static int findBucket(int hash, int count) {
        int highBit = Integer.highestOneBit(count);
        int bucket = hash & (2 * highBit - 1);
        // Branch-free, because the outcome is random: subtracts highBit if the bucket does not exist yet.
        return bucket - (highBit & ((count - 1 - bucket) >> (Integer.SIZE - 1)));
    }

    @Override
    Change createChange(ChangeReader change, long cut) {
        byte[] entryKey =
                Arrays.copyOfRange(change.payload(), change.keyOffset(), change.keyOffset() + change.keyLength() + 1);
        entryKey[change.keyLength()] = (byte) change.channel();
        return new Change(cut, entryKey, change.keyLength(), change.copyValue(), change.weight());
    }

    @Override
    int[] locateBlocks(List<Change> changes) {
        int[] ids = new int[changes.size()];
        for (int i = 0; i < ids.length; i++) {
            ids[i] = findBucketOf(changes.get(i));
        }
        prefetchBlocks(ids, PREFETCH_BYTES);
        return ids;
    }

    private int findBucketOf(Change change) {
        return findBucket(Keys.hash(change.entryKey(), 0, change.keyLength()));
    }

    @Override
    boolean apply(Change change, int locatedId) {
        if (!startEdit(findBucketOf(change))) {
            return false;
        }
        seekNewestValue(change.entryKey());
        writeVersion(change, change.value(), change.weight() > 0 ? change.value().length : EntryCursor.DELETED);
        finishEdit();
        int count = bucketCount;
        if (entryCount / ENTRIES_PER_BUCKET > count && openBlock(getSplitSource(count))) {
            splitBucket(getSplitSource(count), count);
        }
        return true;
    }

    /**
     * Splits buckets until the load factor holds, and requests the evicted ones among them. A split moves keys only
     * between resident buckets, so it cannot let a change overtake a deferred one.
     */
    public void grow() {
        int targetCount = (int) (entryCount / ENTRIES_PER_BUCKET);
        for (int count = bucketCount; count < targetCount; count++) {
            int source = getSplitSource(count);
            if (source < bucketCount && openBlock(source) && count == bucketCount) {
                splitBucket(source, count);
            }
        }
    }

    private static int hashJoinKey(EntryCursor entry) {
        return Keys.hash(entry.bytes, entry.keyStart, entry.keyEnd - 1);
    }

    private static int getSplitSource(int newBucket) {
        return newBucket - Integer.highestOneBit(newBucket);
    }

    /** Shrinks the source last, so a reader that misses a moved key then sees the new count and retries. */
    private void splitBucket(int source, int target) {
        rebuildEntries(moved -> findBucket(hashJoinKey(moved), target + 1) == target);
        int id = blocks.add(builder.getBlock().array(), 0, builder.getBlock().size());
        checkState(id == target, "bucket %s got block id %s", target, id);
        inheritVacuum(source, target);
        bucketCount = target + 1;
        rebuildEntries(kept -> findBucket(hashJoinKey(kept)) == source);
        storeBlock(source, builder.getBlock());
    }

    @Override
    public Function<long[], TableManifest> captureManifest() {
        long capturedCount = entryCount;
        return diskIds -> new TableManifest(capturedCount, diskIds, new byte[0]);
    }

    @Override
    void storeBlock(int id, ByteWriter content) {
        blocks.replace(id, content.array(), 0, content.size());
    }
}
