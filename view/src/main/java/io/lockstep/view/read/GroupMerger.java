package io.lockstep.view.read;

import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Bytes;
import io.lockstep.protocol.layout.Grouping;
import io.lockstep.protocol.view.ReadRequest;
import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.sql.plan.SortKey;
import io.lockstep.storage.KeyCodec;
import io.lockstep.view.table.IndexTables;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/**
 * Iterates over a range of an index with a {@link Grouping} in index order. It merges the flat rows with the unsorted rows and
 * the rows of the large groups, to which it gives their index keys. It opens a group only once the merge has reached its position.
 */
final class GroupMerger implements EntrySource {
    private static final byte[] ENTRY_PREFIX = Grouping.RowKind.GROUP_ENTRY.createKeyPrefix();
    private static final byte[] ROW_PREFIX = Grouping.RowKind.GROUP_ROW.createKeyPrefix();
    private static final byte[] UNSORTED_PREFIX = Grouping.RowKind.UNSORTED_ROW.createKeyPrefix();
    private static final byte[] FIRST_FLAT_KEY = Grouping.RowKind.FLAT_ROW.createKeyPrefix();
    private static final byte[] EMPTY = {};
    private static final Comparator<IndexEntry> ENTRY_ORDER =
            Comparator.comparing(IndexEntry::bytes, Arrays::compareUnsigned);

    /** Most of the groups with equal joined keys contribute nothing to a page, so their runs first copy few entries. */
    private static final int TIED_COPY_COUNT = 4;

    private static final int UNSORTED_COPY_COUNT = 256;

    private final RangeCopier copier;
    private final EntryEvaluator evaluator;
    private final @Nullable ReadProgram keyProgram;
    private final IndexTables tables;
    private final Grouping grouping;
    private final ReadRequest request;
    private final long cut;
    private final Comparator<IndexEntry> order;
    private final PriorityQueue<EntryRun> openRuns;
    private final EntryRun unopenedGroups;
    private final @Nullable EntryRun unsortedRows;
    private boolean isStarted;
    private long seekWorkBytes;

    /** {@code keyProgram} computes {@link Grouping#joinedKeys}, and is null if there are none. */
    GroupMerger(
            RangeCopier copier,
            EntryEvaluator evaluator,
            @Nullable ReadProgram keyProgram,
            IndexTables tables,
            ReadRequest request,
            long cut) {
        this.copier = copier;
        this.evaluator = evaluator;
        this.keyProgram = keyProgram;
        this.tables = tables;
        this.request = request;
        this.cut = cut;
        grouping = requireNonNull(tables.getLayout().grouping());
        order = request.isReverse() ? ENTRY_ORDER.reversed() : ENTRY_ORDER;
        openRuns =
                new PriorityQueue<>((left, right) -> order.compare(left.entries.getFirst(), right.entries.getFirst()));
        unopenedGroups = openWidenedRun(ENTRY_PREFIX, grouping.getCommonKeyCount(), RowBatch.CAPACITY);
        unsortedRows = keyProgram == null
                ? null
                : openWidenedRun(UNSORTED_PREFIX, grouping.prefixLength(), UNSORTED_COPY_COUNT);
    }

    /** Returns whether the range has only flat rows. It overwrites the buffer. */
    boolean isFlat() {
        return !unopenedGroups.hasEntry() && (unsortedRows == null || !unsortedRows.hasEntry());
    }

    /** Opens the stored rows of one kind whose first {@code keyCount} index keys can lie in the range. */
    private EntryRun openWidenedRun(byte[] kindPrefix, int keyCount, int firstCopyCount) {
        byte[] to = request.to() == null ? EMPTY : truncateKey(request.to(), keyCount);
        boolean isToExact = request.to() != null && to.length == request.to().length;
        return copier.openRun(
                Bytes.concat(kindPrefix, truncateKey(request.from(), keyCount)),
                isToExact ? Bytes.concat(kindPrefix, to) : KeyCodec.prefixEnd(Bytes.concat(kindPrefix, to)),
                kindPrefix.length,
                EMPTY,
                firstCopyCount);
    }

    /** Raises a lower bound above the stored keys of the other kinds of rows. */
    static byte[] findFlatLowerBound(byte[] from) {
        return Arrays.compareUnsigned(from, FIRST_FLAT_KEY) < 0 ? FIRST_FLAT_KEY : from;
    }

    @Override
    public long getSeekWorkBytes() {
        return seekWorkBytes;
    }

    @Override
    public @Nullable IndexEntry pollEntry() {
        if (!isStarted) {
            isStarted = true;
            addRun(copier.openRun(findFlatLowerBound(request.from()), request.to(), 0, EMPTY, TIED_COPY_COUNT));
            if (unsortedRows != null) {
                addRun(new SortingRun(unsortedRows));
            }
        }
        while (unopenedGroups.hasEntry()) {
            IndexEntry group = unopenedGroups.entries.getFirst();
            if (!openRuns.isEmpty()
                    && precedes(openRuns.element().entries.getFirst().bytes(), group)) {
                break;
            }
            long startBytes = copier.getWorkBytes();
            openGroup(unopenedGroups.removeEntry());
            seekWorkBytes += copier.getWorkBytes() - startBytes;
        }
        EntryRun run = copier.hasMissed() ? null : openRuns.poll();
        if (run == null) {
            return null;
        }
        IndexEntry entry = run.removeEntry();
        addRun(run);
        return entry;
    }

    /** Returns whether the read reaches {@code entry} before every row of {@code group}. */
    private boolean precedes(byte[] entry, IndexEntry group) {
        int length = skipKeys(group.bytes(), grouping.getCommonKeyCount());
        int comparison = Arrays.compareUnsigned(entry, 0, Math.min(entry.length, length), group.bytes(), 0, length);
        return request.isReverse() ? comparison > 0 : comparison < 0;
    }

    private void openGroup(IndexEntry group) {
        byte[] commonKeys = truncateKey(group.bytes(), grouping.getCommonKeyCount());
        byte[] storedPrefix = Bytes.concat(
                ROW_PREFIX,
                truncateKey(commonKeys, grouping.prefixLength()),
                Arrays.copyOfRange(group.bytes(), commonKeys.length, group.keyLength()));
        byte[] to = request.to() == null
                ? KeyCodec.prefixEnd(storedPrefix)
                : toStoredBound(request.to(), commonKeys, storedPrefix);
        boolean isTied =
                unopenedGroups.hasEntry() && group.hasSamePrefix(unopenedGroups.entries.getFirst(), commonKeys.length);
        addRun(copier.openRun(
                toStoredBound(request.from(), commonKeys, storedPrefix),
                to,
                storedPrefix.length,
                commonKeys,
                isTied ? TIED_COPY_COUNT : Math.clamp(request.limit(), 1, RowBatch.CAPACITY - 1) + 1));
    }

    /** Returns the stored key that divides the rows of a group as the index key {@code bound} does. */
    private static byte[] toStoredBound(byte[] bound, byte[] commonKeys, byte[] storedPrefix) {
        int order = compareToPrefix(bound, commonKeys);
        if (order == 0) {
            return Bytes.concat(storedPrefix, Arrays.copyOfRange(bound, commonKeys.length, bound.length));
        }
        return order < 0 ? storedPrefix : KeyCodec.prefixEnd(storedPrefix);
    }

    /** Returns 0 if {@code key} starts with {@code prefix}, and otherwise their order. */
    private static int compareToPrefix(byte[] key, byte[] prefix) {
        return Arrays.compareUnsigned(key, 0, Math.min(key.length, prefix.length), prefix, 0, prefix.length);
    }

    private byte[] truncateKey(byte[] key, int keyCount) {
        int end = skipKeys(key, keyCount);
        return end < key.length ? Arrays.copyOf(key, end) : key;
    }

    /** Returns the end of the first {@code keyCount} values of an index key, which exceeds its length if it has fewer. */
    private int skipKeys(byte[] key, int keyCount) {
        int offset = 0;
        for (int i = 0; i < keyCount; i++) {
            offset = KeyCodec.skipValue(
                    key, offset, key.length, tables.getLayout().keys().get(i).descending());
        }
        return offset;
    }

    private void addRun(EntryRun run) {
        if (run.hasEntry()) {
            openRuns.add(run);
        }
    }

    /** Sorts the unsorted rows of one prefix at a time. A row that the view discards remains as a marker at which a page can end. */
    private final class SortingRun extends EntryRun {
        private final EntryRun storedRows;
        private final ByteWriter bytes = new ByteWriter();

        SortingRun(EntryRun storedRows) {
            super(GroupMerger.this.copier);
            this.storedRows = storedRows;
        }

        @Override
        void fetchEntries() {
            long startBytes = copier.getWorkBytes();
            while (entries.isEmpty() && storedRows.hasEntry()) {
                IndexEntry first = storedRows.entries.getFirst();
                int prefixEnd = skipKeys(first.bytes(), grouping.prefixLength());
                List<IndexEntry> rows = new ArrayList<>();
                while (storedRows.hasEntry() && first.hasSamePrefix(storedRows.entries.getFirst(), prefixEnd)) {
                    rows.add(storedRows.entries.removeFirst());
                }
                addJoinedKeys(rows, prefixEnd);
                IndexEntry[] sorted = entries.toArray(IndexEntry[]::new);
                Arrays.sort(sorted, order);
                entries.clear();
                Collections.addAll(entries, sorted);
            }
            seekWorkBytes += copier.getWorkBytes() - startBytes;
        }

        private void addJoinedKeys(List<IndexEntry> rows, int prefixEnd) {
            ReadProgram program = requireNonNull(keyProgram);
            for (int start = 0; start < rows.size() && !copier.hasMissed(); ) {
                List<IndexEntry> remaining = rows.subList(start, rows.size());
                start += evaluator.joinRows(
                        program,
                        tables,
                        cut,
                        remaining,
                        row -> addIfInRange(remaining.get(row), prefixEnd, evaluator.evaluateRow(program, row)));
            }
        }

        private void addIfInRange(IndexEntry stored, int prefixEnd, @Nullable Object @Nullable [] joinedKeys) {
            bytes.reset();
            bytes.writeBytes(stored.bytes(), 0, prefixEnd);
            for (int i = 0; i < grouping.joinedKeys().size(); i++) {
                SortKey key = tables.getLayout().keys().get(grouping.prefixLength() + i);
                KeyCodec.writeValue(
                        bytes, joinedKeys == null ? null : joinedKeys[i], key.descending(), key.nullsFirst());
            }
            int keyLength = stored.keyLength() + bytes.size() - prefixEnd;
            bytes.writeBytes(stored.bytes(), prefixEnd, stored.bytes().length - prefixEnd);
            byte[] entry = bytes.toByteArray();
            copier.addHeldBytes(-stored.bytes().length);
            if (Arrays.compareUnsigned(entry, request.from()) >= 0
                    && (request.to() == null || Arrays.compareUnsigned(entry, request.to()) < 0)) {
                addEntry(new IndexEntry(entry, keyLength, joinedKeys == null ? 0 : stored.weight()));
            }
        }
    }
}
