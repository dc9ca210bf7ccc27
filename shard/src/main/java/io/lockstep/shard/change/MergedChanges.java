package io.lockstep.shard.change;

import io.lockstep.protocol.shard.RowChangeCursor;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Iterates in key order over the newest change of each key in several views. Creating it charges the work meter. */
public final class MergedChanges {
    private static final int PREFETCH_COUNT = 16;
    private static final int PREFETCHED_BYTES = 64;

    /** The remaining range of one sorted run. */
    private static final class Source {
        final ChangePage[] pages;
        final long[] positions;
        final RowChangeCursor change = new RowChangeCursor();
        int startIndex;
        int endIndex;

        /** Whether {@link #change} has been returned or superseded. */
        boolean isConsumed = true;

        /** Keeps the compiler from removing the reads of {@link #prefetchChanges}. */
        int prefetchedSum;

        Source(ChangePage[] pages, long[] positions) {
            this.pages = pages;
            this.positions = positions;
            this.endIndex = positions.length;
        }

        void advance(boolean isReverse) {
            if (!isReverse && startIndex % PREFETCH_COUNT == 0) {
                prefetchChanges();
            }
            ChangePage.readChange(pages, positions[isReverse ? --endIndex : startIndex++], change);
        }

        /** These independent reads miss the CPU cache together, where parsing would wait for one after another. */
        private void prefetchChanges() {
            int sum = prefetchedSum;
            for (int index = startIndex; index < Math.min(endIndex, startIndex + PREFETCH_COUNT); index++) {
                byte[] array = pages[ChangePage.getPageIndex(positions[index])].array;
                int offset = ChangePage.getOffset(positions[index]);
                sum += array[offset] + array[Math.min(offset + PREFETCHED_BYTES, array.length) - 1];
            }
            prefetchedSum = sum;
        }

        int findLowerBound(byte[] storageKey) {
            int keySpace = StorageKeys.getKeySpace(storageKey);
            int low = startIndex;
            int high = endIndex;
            while (low < high) {
                int middle = (low + high) >>> 1;
                ChangePage.readChange(pages, positions[middle], change);
                int order = Integer.compareUnsigned(StorageKeys.getKeySpace(change), keySpace);
                if (order < 0
                        || (order == 0
                                && RowKey.compareSuffix(change, storageKey, RowKey.SUFFIX_OFFSET, storageKey.length)
                                        < 0)) {
                    low = middle + 1;
                } else {
                    high = middle;
                }
            }
            return low;
        }
    }

    /** Oldest first. */
    private final List<Source> sources = new ArrayList<>();

    private final boolean isReverse;

    /** Covers all keys. {@code views} are ordered from the oldest to the newest. */
    public MergedChanges(List<ChangeView> views, boolean isReverse) {
        this.isReverse = isReverse;
        for (ChangeView view : views) {
            view.sortChanges().forEach(run -> sources.add(new Source(view.pages(), run.positions())));
        }
    }

    /** Restricts the iteration, before it starts, to the storage keys in {@code [from, to)}. Both have a whole table prefix. */
    void restrictToRange(byte[] from, byte[] to) {
        for (Source source : sources) {
            source.startIndex = source.findLowerBound(from);
            source.endIndex = source.findLowerBound(to);
        }
    }

    /** Returns the next change, which is valid until the next call, or null at the end. */
    public @Nullable RowChangeCursor readNextChange() {
        Source first = null;
        for (int index = sources.size() - 1; index >= 0; index--) {
            Source source = sources.get(index);
            if (source.isConsumed && source.startIndex == source.endIndex) {
                sources.remove(index);
                continue;
            }
            if (source.isConsumed) {
                source.advance(isReverse);
            }
            int order = first == null ? -1 : (isReverse ? -1 : 1) * RowKey.compareKeys(source.change, first.change);
            source.isConsumed = order == 0;
            first = order < 0 ? source : first;
        }
        if (first == null) {
            return null;
        }
        first.isConsumed = true;
        return first.change;
    }
}
