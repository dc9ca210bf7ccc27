package io.lockstep.storage.block;

import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.storage.StorageException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Chooses the files of a {@link BlockStore} to rewrite without their unused blocks. It waits until the space limit
 * forces it to, and then takes the emptiest files: blocks that change often are mostly replaced by then, and those that
 * never change end up in full files that are not rewritten again.
 */
public final class BlockCompaction {
    /** The most bytes in files for each byte of a used block. */
    static final double MAX_SPACE_AMPLIFICATION = 1.4;

    /** Neighbouring files with less than this share of the largest size in use are merged, which bounds their number. */
    private static final double SMALL_FILE_SHARE = 0.125;

    private record Usage(BlockFile file, long[] usedIds, long usedBytes) {
        double getUsedShare() {
            return (double) usedBytes / file.getSizeBytes();
        }

        long getUnusedBytes() {
            return file.getSizeBytes() - usedBytes;
        }
    }

    private BlockCompaction() {}

    /** Returns writes that keep {@code sortedUsedIds}, which include the root ids. Run them in turn, before any other write. */
    public static List<BlockWrite> planWrites(BlockStore store, long[] sortedUsedIds) {
        List<Usage> usages = store.getCommitted().listFiles().stream()
                .map(file -> measureUsage(file, sortedUsedIds))
                .toList();
        Set<BlockFile> sparseFiles = selectSparseFiles(usages);
        Predicate<Usage> isMergeable = usage ->
                sparseFiles.contains(usage.file()) || usage.usedBytes() < SMALL_FILE_SHARE * store.getMaxFileBytes();
        List<BlockWrite> writes = new ArrayList<>();
        // Only neighbours are merged, so that the id ranges of the files stay disjoint.
        for (int start = 0, end = 0; start < usages.size(); start = Math.max(end, start + 1)) {
            long usedBytes = 0;
            for (end = start;
                    end < usages.size() && isMergeable.test(usages.get(end)) && usedBytes < store.getMaxFileBytes() / 2;
                    end++) {
                usedBytes += usages.get(end).usedBytes();
            }
            if (end - start > 1 || sparseFiles.contains(usages.get(start).file())) {
                writes.add(createMerge(store, usages.subList(start, end)));
            }
        }
        return writes;
    }

    private static Usage measureUsage(BlockFile file, long[] sortedUsedIds) {
        long[] usedIds = Arrays.copyOfRange(
                sortedUsedIds,
                findLowerBound(sortedUsedIds, file.getFirstId()),
                findLowerBound(sortedUsedIds, file.getLastId() + 1));
        return new Usage(file, usedIds, file.sumRecordBytes(usedIds));
    }

    private static Set<BlockFile> selectSparseFiles(List<Usage> usages) {
        double allowedBytes = (MAX_SPACE_AMPLIFICATION - 1)
                * usages.stream().mapToLong(Usage::usedBytes).sum();
        long unusedBytes = usages.stream().mapToLong(Usage::getUnusedBytes).sum();
        Set<BlockFile> selected = new HashSet<>();
        for (Usage usage : usages.stream()
                .sorted(Comparator.comparingDouble(Usage::getUsedShare))
                .toList()) {
            if (unusedBytes > allowedBytes || usage.usedBytes() == 0) {
                selected.add(usage.file());
                unusedBytes -= usage.getUnusedBytes();
            }
        }
        return selected;
    }

    private static BlockWrite createMerge(BlockStore store, List<Usage> usages) {
        return new BlockWrite(
                store,
                usages.stream()
                        .flatMapToLong(usage -> Arrays.stream(usage.usedIds()))
                        .toArray(),
                new BlockContents() {
                    @Override
                    public void appendBlock(long id, ByteWriter output) {
                        appendUsedBlock(store, id, output);
                    }

                    @Override
                    public int getUncompressedLength(long id) {
                        return store.getCommitted().getUncompressedLength(id);
                    }
                },
                store.getCommitted().getRootIds(),
                usages.stream().map(Usage::file).toList());
    }

    /** Unlike a failed write, a failed read is not worth repeating. */
    private static void appendUsedBlock(BlockStore store, long id, ByteWriter output) {
        try {
            store.getCommitted().appendStoredBlock(id, output);
        } catch (IOException failure) {
            throw new StorageException("cannot read block " + id + ": " + failure.getMessage(), true, failure);
        }
    }

    private static int findLowerBound(long[] sortedIds, long id) {
        int index = Arrays.binarySearch(sortedIds, id);
        return index >= 0 ? index : -index - 1;
    }
}
