package io.lockstep.shard.change;

import static java.util.Objects.requireNonNull;

import io.lockstep.protocol.shard.EntryFormat;
import io.lockstep.protocol.shard.RowChangeCursor;
import io.lockstep.runtime.memory.LargeArrays;
import io.lockstep.storage.ByteSlice;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * An append-only sequence of changes, without an object per change. It keeps all versions of a key, so each prefix is a
 * consistent {@link ChangeView}. Positions ascend, and an empty buffer ends at position 0. One thread uses it at a time.
 */
public final class ChangeBuffer {
    public static final long NOT_FOUND = -1;

    /** The cost of sorting, for the work meter. */
    public static final int SORT_UNITS_PER_CHANGE = 64;

    /** Indexing this many changes takes under a millisecond. */
    public static final int SLICE_CHANGE_COUNT = 2048;

    private static final int FIRST_PAGE_BYTES = 1 << 10;
    private static final int MAX_PAGE_BYTES = 64 << 10;

    /** Longer changes get a page of their own, which bounds the unused space at the end of a page. */
    private static final int MAX_SHARED_CHANGE_BYTES = MAX_PAGE_BYTES / 8;

    private ChangePage[] pages = {new ChangePage(FIRST_PAGE_BYTES)};
    private ChangePage lastPage = pages[0];
    private int pageCount = 1;
    private long pageBytes = FIRST_PAGE_BYTES;
    private @Nullable ChangeHashIndex hashIndex;

    /** The start of the changes that {@link #hashIndex} lacks, or {@link #NOT_FOUND}. */
    private long unindexedPosition = NOT_FOUND;

    private SortedRuns runs = new SortedRuns();
    private ChangeSorter sorter = new ChangeSorter();
    private final ChangeIterator unindexedChanges = new ChangeIterator();

    /** Makes {@link #find} available, for the present changes and all later ones. See {@link #indexSlice}. */
    public void createHashIndex() {
        if (hashIndex == null) {
            hashIndex = new ChangeHashIndex(ChangeHashIndex.MIN_CAPACITY);
            startIndexing(0);
        }
    }

    public long getEndPosition() {
        return ChangePage.toPosition(pageCount - 1, lastPage.endOffset);
    }

    public long getSizeBytes() {
        return pageBytes + (hashIndex == null ? 0 : hashIndex.getSizeBytes());
    }

    /** Appends a change, in which a null image means that the key is absent, and returns its position. */
    public long add(RowKey key, @Nullable ByteSlice before, @Nullable ByteSlice after) {
        int storageId = key.keySpace() & Integer.MAX_VALUE;
        int byteCount = EntryFormat.computeChangeBytes(storageId, key.suffixLength(), before, after);
        finishIndexing();
        ChangePage page = reserveBytes(byteCount);
        long position = getEndPosition();
        EntryFormat.writeChange(
                page.startAppend(byteCount), storageId, key.keySpace() < 0, key.getSuffix(), before, after);
        if (hashIndex != null) {
            hashIndex = hashIndex.add(key.getHash(), position);
        }
        return position;
    }

    /** Appends the changes in {@code array[start, end)}. If they are large, it keeps the array, which must not change. */
    public void addChanges(byte[] array, int start, int end) {
        long position = getEndPosition();
        if (end - start >= LargeArrays.MIN_BYTES) {
            addPage(new ChangePage(array, start, end));
        } else if (end > start) {
            reserveBytes(end - start).startAppend(end - start).writeBytes(array, start, end - start);
        }
        startIndexing(position);
    }

    /** Appends the changes that {@code source} has between two positions. */
    public void addChanges(ChangeBuffer source, long fromPosition, long toPosition) {
        for (int index = ChangePage.getPageIndex(fromPosition); index <= ChangePage.getPageIndex(toPosition); index++) {
            ChangePage page = source.pages[index];
            addChanges(page.array, page.clipStart(index, fromPosition), page.clipEnd(index, toPosition));
        }
    }

    /** Moves {@code change} to the newest change of {@code key} before {@code endPosition}, and returns its position or {@link #NOT_FOUND}. */
    public long find(RowKey key, long endPosition, RowChangeCursor change) {
        if (endPosition == 0) {
            return NOT_FOUND;
        }
        finishIndexing();
        requireNonNull(hashIndex).publishLinks();
        return hashIndex.find(pages, endPosition, key, change);
    }

    public void readChange(long position, RowChangeCursor change) {
        ChangePage.readChange(pages, position, change);
    }

    /** Visits the changes in the order of appending, and frees each page after its last one. The buffer cannot be used again. */
    public void drainChanges(Consumer<RowChangeCursor> visitor) {
        ChangeIterator changes = new ChangeIterator();
        int freedPageCount = 0;
        for (changes.start(pages, 0, getEndPosition()); changes.advance(); ) {
            while (freedPageCount < ChangePage.getPageIndex(changes.getPosition())) {
                pages[freedPageCount++] = null;
            }
            visitor.accept(changes.change());
        }
    }

    /** Sorts {@code positions} by key. Those of one key keep their order. */
    public void sortByKey(LongArrayList positions) {
        sorter.sort(pages, positions.elements(), positions.size());
    }

    /** The view supports {@link ChangeView#find} only if the buffer {@link #isIndexed}. */
    public ChangeView createView(long endPosition) {
        if (hashIndex != null) {
            hashIndex.publishLinks();
        }
        return new ChangeView(pages, endPosition, isIndexed() ? hashIndex : null, runs);
    }

    /** Returns to an earlier result of {@link #getEndPosition}, which invalidates the views beyond it. */
    public void truncate(long position) {
        finishIndexing();
        while (pageCount > ChangePage.getPageIndex(position) + 1) {
            pageBytes -= lastPage.array.length;
            pages[--pageCount] = null;
            lastPage = pages[pageCount - 1];
        }
        lastPage.endOffset = ChangePage.getOffset(position);
        if (runs.extendsBeyond(position)) {
            runs = runs.copyUpTo(position);
        }
        if (hashIndex != null && position == 0 && hashIndex.getCapacity() > ChangeHashIndex.MIN_CAPACITY) {
            hashIndex = new ChangeHashIndex(ChangeHashIndex.MIN_CAPACITY);
            sorter = new ChangeSorter();
        } else if (hashIndex != null) {
            hashIndex.truncate(position);
        }
    }

    public boolean isIndexed() {
        return unindexedPosition == NOT_FOUND;
    }

    /** Indexes the next {@link #SLICE_CHANGE_COUNT} changes. What remains is indexed when it is needed, all at once. */
    public void indexSlice() {
        if (isIndexed()) {
            return;
        }
        RowChangeCursor change = unindexedChanges.change();
        unindexedChanges.start(pages, unindexedPosition, getEndPosition());
        for (int count = 0; unindexedChanges.advance(); count++) {
            if (count == SLICE_CHANGE_COUNT) {
                unindexedPosition = unindexedChanges.getPosition();
                return;
            }
            int hash = RowKey.computeHash(
                    StorageKeys.getKeySpace(change), change.bytes(), change.keyOffset(), change.keyLength());
            hashIndex = requireNonNull(hashIndex).add(hash, unindexedChanges.getPosition());
        }
        unindexedPosition = NOT_FOUND;
    }

    private void startIndexing(long position) {
        if (hashIndex != null && isIndexed()) {
            unindexedPosition = position;
            indexSlice();
        }
    }

    private void finishIndexing() {
        while (!isIndexed()) {
            indexSlice();
        }
    }

    private ChangePage reserveBytes(int byteCount) {
        if (byteCount > lastPage.getFreeBytes()) {
            // After a long change the next one may be long too, and would leave a large page almost empty.
            int sharedBytes = lastPage.getFreeBytes() == 0
                    ? FIRST_PAGE_BYTES
                    : Math.min(2 * lastPage.array.length, MAX_PAGE_BYTES);
            addPage(new ChangePage(byteCount > MAX_SHARED_CHANGE_BYTES ? byteCount : Math.max(byteCount, sharedBytes)));
        }
        return lastPage;
    }

    private void addPage(ChangePage page) {
        if (pageCount == pages.length) {
            pages = Arrays.copyOf(pages, 2 * pageCount);
        }
        pages[pageCount++] = page;
        lastPage = page;
        pageBytes += page.array.length;
    }
}
