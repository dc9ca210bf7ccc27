package io.lockstep.shard.change;

import io.lockstep.protocol.shard.RowChangeCursor;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Iterates in key order over the newest change of each key in several views. Creating it charges the work meter. */
public final class MergedChanges {
    /** The remaining range of one sorted run. */
    private static final class Source {
        final ChangePage[] pages;
        final long[] positions;
        final RowChangeCursor change = new RowChangeCursor();
        int startIndex;
        int endIndex;

        /** Whether {@link #change} has been returned or superseded. */
        boolean isConsumed = true;

        Source(ChangePage[] pages, long[] positions) {
            this.pages = pages;
            this.positions = positions;
            this.endIndex = positions.length;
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
                ChangePage.readChange(
                        source.pages,
                        source.positions[isReverse ? --source.endIndex : source.startIndex++],
                        source.change);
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
