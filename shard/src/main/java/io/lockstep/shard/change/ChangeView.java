package io.lockstep.shard.change;

import static java.util.Objects.requireNonNull;

import io.lockstep.protocol.shard.RowChangeCursor;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The changes of a {@link ChangeBuffer} before one position. Any thread may read it while the buffer only grows. */
public final class ChangeView {
    private final ChangePage[] pages;
    private final long endPosition;
    private final @Nullable ChangeHashIndex hashIndex;
    private final SortedRuns runs;

    ChangeView(ChangePage[] pages, long endPosition, @Nullable ChangeHashIndex hashIndex, SortedRuns runs) {
        this.pages = pages;
        this.endPosition = endPosition;
        this.hashIndex = hashIndex;
        this.runs = runs;
    }

    /** Moves {@code change} to the newest change of {@code key}, or returns false. The buffer must have had a hash index. */
    public boolean find(RowKey key, RowChangeCursor change) {
        return requireNonNull(hashIndex).find(pages, endPosition, key, change) != ChangeBuffer.NOT_FOUND;
    }

    /** Returns a view for scans only, which keeps nothing reachable that the buffer adds later. */
    public ChangeView detach() {
        return new ChangeView(Arrays.copyOf(pages, countPages()), endPosition, null, runs.copyUpTo(endPosition));
    }

    /** Returns the heap that the result of {@link #detach} retains, with an allowance for its sorted runs. */
    public long estimateDetachedBytes() {
        return Arrays.stream(pages, 0, countPages())
                        .mapToLong(page -> page.array.length)
                        .sum()
                * 9
                / 8;
    }

    ChangePage[] pages() {
        return pages;
    }

    List<SortedRuns.Run> sortChanges() {
        return runs.sortUpTo(pages, endPosition);
    }

    private int countPages() {
        return ChangePage.getPageIndex(endPosition) + 1;
    }
}
