package io.lockstep.view.read;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import io.lockstep.protocol.layout.Grouping;
import io.lockstep.protocol.view.ReadRequest;
import io.lockstep.storage.KeyCodec;
import io.lockstep.view.table.BlockAccess;
import io.lockstep.view.table.IndexTables;
import io.lockstep.view.table.RowCursor;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Comparator;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/**
 * Iterates over a range of an index with a {@link Grouping} in index order. It merges the flat rows with the rows of the
 * large groups, to which it gives their index keys, and opens a group only once the merge has reached its position.
 */
final class GroupMerger {
    private static final byte[] ENTRY_PREFIX = Grouping.RowKind.GROUP_ENTRY.createKeyPrefix();
    private static final byte[] ROW_PREFIX = Grouping.RowKind.GROUP_ROW.createKeyPrefix();
    private static final byte[] FIRST_FLAT_KEY = Grouping.RowKind.FLAT_ROW.createKeyPrefix();
    private static final byte[] EMPTY = {};

    /** A run first copies few entries, because most of the groups with equal joined keys contribute nothing to a page. */
    private static final int FIRST_COPY_COUNT = 4;

    /** An index key of {@code keyLength} bytes, followed by the spine row. */
    record Entry(byte[] bytes, int keyLength, long weight) {}

    private final BlockAccess access;
    private final RowCursor cursor;
    private final IndexTables tables;
    private final Grouping grouping;
    private final ReadRequest request;
    private final long cut;
    private final PriorityQueue<Run> openRuns;
    private final Run unopenedGroups;
    private long heldBytes;
    private long seekWorkBytes;

    private GroupMerger(
            BlockAccess access,
            RowCursor cursor,
            IndexTables tables,
            Grouping grouping,
            ReadRequest request,
            long cut) {
        this.access = access;
        this.cursor = cursor;
        this.tables = tables;
        this.grouping = grouping;
        this.request = request;
        this.cut = cut;
        Comparator<Run> order = Comparator.comparing(run -> run.entries.getFirst().bytes, Arrays::compareUnsigned);
        openRuns = new PriorityQueue<>(request.isReverse() ? order.reversed() : order);
        // A bound within the rows of a group must not exclude the group's entry.
        byte[] from = truncateToCommonKeys(request.from());
        byte[] to = request.to() == null ? EMPTY : truncateToCommonKeys(request.to());
        boolean isToExact = request.to() != null && to.length == request.to().length;
        unopenedGroups = new Run(
                Bytes.concat(ENTRY_PREFIX, from),
                isToExact ? Bytes.concat(ENTRY_PREFIX, to) : KeyCodec.prefixEnd(Bytes.concat(ENTRY_PREFIX, to)),
                ENTRY_PREFIX.length,
                EMPTY);
    }

    /** Returns null if no large group overlaps the range of {@code request}. It overwrites the buffer of {@code access}. */
    static @Nullable GroupMerger tryOpen(
            BlockAccess access, RowCursor cursor, IndexTables tables, ReadRequest request, long cut) {
        Grouping grouping = tables.getLayout().grouping();
        GroupMerger merger = grouping == null ? null : new GroupMerger(access, cursor, tables, grouping, request, cut);
        if (merger == null || !merger.unopenedGroups.hasEntry()) {
            return null;
        }
        merger.addRun(merger.new Run(findFlatLowerBound(request.from()), request.to(), 0, EMPTY));
        return merger;
    }

    /** Raises a lower bound above the stored keys of the large groups. */
    static byte[] findFlatLowerBound(byte[] from) {
        return Arrays.compareUnsigned(from, FIRST_FLAT_KEY) < 0 ? FIRST_FLAT_KEY : from;
    }

    /** Returns the work of opening groups, which the next page would have to repeat. */
    long getSeekWorkBytes() {
        return seekWorkBytes;
    }

    /** Returns the next row, or null at the end or if the read has missed. It overwrites the buffer. */
    @Nullable
    Entry pollEntry() {
        while (unopenedGroups.hasEntry()) {
            Entry group = unopenedGroups.entries.getFirst();
            byte[] commonKeys = truncateToCommonKeys(group.bytes);
            if (!openRuns.isEmpty() && precedes(openRuns.element().entries.getFirst().bytes, commonKeys)) {
                break;
            }
            long startBytes = access.getWorkBytes();
            openGroup(unopenedGroups.removeEntry(), commonKeys);
            seekWorkBytes += access.getWorkBytes() - startBytes;
        }
        Run run = access.hasMissed() ? null : openRuns.poll();
        if (run == null) {
            return null;
        }
        Entry entry = run.removeEntry();
        addRun(run);
        return entry;
    }

    /** Returns whether the read reaches {@code entry} before every key that starts with {@code commonKeys}. */
    private boolean precedes(byte[] entry, byte[] commonKeys) {
        int order = compareToPrefix(entry, commonKeys);
        return request.isReverse() ? order > 0 : order < 0;
    }

    private void openGroup(Entry group, byte[] commonKeys) {
        int prefixEnd = skipKeys(group.bytes, grouping.prefixLength());
        byte[] storedPrefix = Bytes.concat(
                ROW_PREFIX,
                Arrays.copyOf(commonKeys, prefixEnd),
                Arrays.copyOfRange(group.bytes, commonKeys.length, group.keyLength));
        byte[] to = request.to() == null
                ? KeyCodec.prefixEnd(storedPrefix)
                : toStoredBound(request.to(), commonKeys, storedPrefix);
        addRun(new Run(toStoredBound(request.from(), commonKeys, storedPrefix), to, storedPrefix.length, commonKeys));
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

    private byte[] truncateToCommonKeys(byte[] key) {
        int end = skipKeys(key, grouping.getCommonKeyCount());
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

    private void addRun(Run run) {
        if (run.hasEntry()) {
            openRuns.add(run);
        }
    }

    /** A range of stored keys, whose first {@code storedPrefixLength} bytes it replaces by {@code keyPrefix}. */
    private final class Run {
        final ArrayDeque<Entry> entries = new ArrayDeque<>(FIRST_COPY_COUNT);
        private final int storedPrefixLength;
        private final byte[] keyPrefix;
        private byte[] from;
        private byte @Nullable [] to;
        private int copyCount = FIRST_COPY_COUNT;
        private boolean isExhausted;

        Run(byte[] from, byte @Nullable [] to, int storedPrefixLength, byte[] keyPrefix) {
            this.from = from;
            this.to = to;
            this.storedPrefixLength = storedPrefixLength;
            this.keyPrefix = keyPrefix;
            isExhausted = to != null && Arrays.compareUnsigned(from, to) >= 0;
        }

        boolean hasEntry() {
            if (entries.isEmpty() && !isExhausted) {
                copyEntries();
            }
            return !entries.isEmpty() && !access.hasMissed();
        }

        Entry removeEntry() {
            heldBytes -= entries.getFirst().bytes.length;
            return entries.removeFirst();
        }

        private void copyEntries() {
            cursor.open(tables.getSpine(), from, to, request.isReverse(), cut);
            while (entries.size() < copyCount && (entries.isEmpty() || access.getSize() <= RowBatch.MAX_SPINE_BYTES)) {
                isExhausted = !cursor.next();
                if (isExhausted) {
                    return;
                }
                if (cursor.getWeight() > 0) {
                    copyEntry();
                }
            }
            byte[] lastKey = Arrays.copyOfRange(access.getBytes(), cursor.getKeyStart(), cursor.getRowEnd());
            if (request.isReverse()) {
                to = lastKey;
            } else {
                from = KeyCodec.getSuccessor(lastKey);
            }
            copyCount = RowBatch.CAPACITY;
        }

        private void copyEntry() {
            int start = cursor.getKeyStart() + storedPrefixLength;
            byte[] bytes = Arrays.copyOf(keyPrefix, keyPrefix.length + cursor.getRowEnd() - start);
            System.arraycopy(access.getBytes(), start, bytes, keyPrefix.length, cursor.getRowEnd() - start);
            entries.add(new Entry(bytes, keyPrefix.length + cursor.getRowStart() - start, cursor.getWeight()));
            heldBytes += bytes.length;
            if (!access.fitsMemoryLimit(Ints.saturatedCast(heldBytes))) {
                // The repeated read asks for twice as much, so that it is repeated only a few times.
                access.fitsMemoryLimit(Ints.saturatedCast(2 * heldBytes));
                access.markMissed();
            }
        }
    }
}
