package io.lockstep.view.table;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;

/**
 * The checksums that the blocks of one table had in memory before their first change since a checkpoint. A restart would
 * load their stored copies, which the audit can no longer compare with the memory itself. Only the writer uses it.
 */
public final class ChangedBlocks {
    /** What the stored block {@code diskId} must contain. */
    public record StoredCopy(long diskId, int checksum) {
        public boolean matches(byte[] block) {
            return computeChecksum(block, block.length) == checksum;
        }
    }

    private final LongArrayList diskIds = new LongArrayList();
    private final IntArrayList checksums = new IntArrayList();

    /** How many of the first copies the running checkpoint replaces. */
    private int replacedCount;

    public int size() {
        return diskIds.size();
    }

    /** A checkpoint moves copies only to lower indexes, so a caller that iterates downward misses none. */
    public List<StoredCopy> listCopies(int fromIndex, int toIndex) {
        return IntStream.range(fromIndex, toIndex)
                .mapToObj(i -> new StoredCopy(diskIds.getLong(i), checksums.getInt(i)))
                .toList();
    }

    boolean endsWith(long diskId) {
        return !diskIds.isEmpty() && diskIds.topLong() == diskId;
    }

    void addCopy(long diskId, byte[] block, int length) {
        diskIds.add(diskId);
        checksums.add(computeChecksum(block, length));
    }

    void startCheckpoint() {
        replacedCount = diskIds.size();
    }

    void finishCheckpoint() {
        diskIds.removeElements(0, replacedCount);
        checksums.removeElements(0, replacedCount);
        diskIds.trim();
        checksums.trim();
        replacedCount = 0;
    }

    private static int computeChecksum(byte[] block, int length) {
        var checksum = new CRC32C();
        checksum.update(block, 0, length);
        return (int) checksum.getValue();
    }
}
