package io.lockstep.shard.execution;

import static java.util.Objects.requireNonNull;

import io.lockstep.protocol.shard.RowChangeCursor;
import io.lockstep.runtime.work.WorkMeter;
import io.lockstep.shard.change.ChangeBuffer;
import io.lockstep.shard.change.OverlayScan;
import io.lockstep.shard.change.RowKey;
import io.lockstep.storage.ByteSlice;
import io.lockstep.storage.ScannedEntry;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The uncommitted changes of one transaction, which can be undone statement by statement. Each write is appended with
 * its two images, in the format of the log. During a run it reads as the run's source modified by these changes.
 */
public final class WriteSet implements RowReader {
    public static final int MAX_BYTES = 64 << 20;

    private static final int CHANGE_OVERHEAD_BYTES = 32;

    /** What hashing, sorting and checking one change need beyond {@link #CHANGE_OVERHEAD_BYTES}. */
    private static final int CHANGE_HEAP_BYTES = 64;

    private static final int MAX_SMALL_CHANGE_COUNT = 256;

    /** Encoding this many changes takes about 2 ms. */
    private static final int MAX_CHANGES_ENCODED_ON_LOOP = 20_000;

    /**
     * A part of a SQL statement that the next part continues. For undo, each part counts as a statement.
     *
     * @param startPosition the end of the changes at the start of the first part
     */
    private record StatementPart(int statementIndex, long startPosition) {}

    private final ChangeBuffer changes = new ChangeBuffer();
    private final RowChangeCursor change = new RowChangeCursor();
    private final ByteSlice image = new ByteSlice();

    /** The position of each write, in key order if {@link #isSorted} and otherwise ascending. */
    private final LongArrayList positions = new LongArrayList();

    // The end of the changes, and sizeBytes, at the start of each statement.
    private final LongArrayList statementStarts = new LongArrayList();
    private final LongArrayList statementStartSizes = new LongArrayList();

    private final List<StatementPart> parts = new ArrayList<>();
    private final DeferredActions deferredActions = new DeferredActions();

    /** See {@link RecentMoves#hashSource}. It keeps those of undone statements, which only makes a concurrent scan repeat. */
    private @Nullable LongSet moveSources;

    private @Nullable RowReader source;
    private boolean isSorted;

    /** The size of the changes in a log entry, or -1 if it is not known. */
    private int entryChangeBytes = -1;

    /** Those changes, if {@link #encodeChanges} has run since the last write or undo. */
    private byte @Nullable [] encodedChanges;

    private long sizeBytes;
    private long heapAllowanceBytes = Long.MAX_VALUE;

    public WriteSet() {
        changes.createHashIndex();
    }

    public int statementCount() {
        return statementStarts.size();
    }

    public long sizeBytes() {
        return sizeBytes;
    }

    public long estimateHeapBytes() {
        return sizeBytes + (long) positions.size() * CHANGE_HEAP_BYTES;
    }

    public boolean isEmpty() {
        return positions.isEmpty();
    }

    /** Returns whether the next statement continues the last one. */
    public boolean hasOpenStatement() {
        return findPart(statementCount() - 1) != null;
    }

    /** Makes a write throw {@link WouldBlockException} once {@link #estimateHeapBytes} exceeds {@code allowanceBytes}. */
    void startRun(RowReader runSource, long allowanceBytes) {
        source = runSource;
        heapAllowanceBytes = allowanceBytes;
        entryChangeBytes = -1;
        encodedChanges = null;
        restoreWriteOrder();
        // Until the next request, the last part of a finished statement may be undone and run again.
        if (!hasOpenStatement()) {
            parts.clear();
            deferredActions.truncate(0);
        }
    }

    void finishRun() {
        source = null;
        change.clear();
        image.clear();
    }

    void startStatement() {
        statementStarts.add(changes.getEndPosition());
        statementStartSizes.add(sizeBytes);
    }

    /** Ends a part of a SQL statement. */
    void suspendStatement() {
        parts.add(new StatementPart(statementCount() - 1, getStatementStart()));
    }

    DeferredActions deferredActions() {
        return deferredActions;
    }

    /** Returns the position from which the running part has written. */
    long getPartStart() {
        return statementStarts.topLong();
    }

    /** Returns the position from which the parts of the running SQL statement have written. */
    long getStatementStart() {
        StatementPart previous = findPart(statementCount() - 2);
        return previous != null ? previous.startPosition() : getPartStart();
    }

    /**
     * Returns whether the first {@code keptStatementCount} statements have left a row under {@code key}, or null if they have
     * not changed it. No run may be active.
     */
    public @Nullable Boolean findRowExistence(RowKey key, int keptStatementCount) {
        long endPosition = keptStatementCount < statementCount()
                ? statementStarts.getLong(keptStatementCount)
                : changes.getEndPosition();
        return changes.find(key, endPosition, change) == ChangeBuffer.NOT_FOUND ? null : change.hasAfter();
    }

    boolean hasWritten(RowKey key) {
        return findChange(key) != ChangeBuffer.NOT_FOUND;
    }

    boolean isWrittenByStatement(RowKey key) {
        return findChange(key) >= getStatementStart();
    }

    /** Returns the newest part if it has {@code statementIndex}. */
    private @Nullable StatementPart findPart(int statementIndex) {
        return !parts.isEmpty() && parts.getLast().statementIndex() == statementIndex ? parts.getLast() : null;
    }

    public void rollbackTo(int keptStatementCount) {
        if (keptStatementCount >= statementCount()) {
            return;
        }
        long position = statementStarts.getLong(keptStatementCount);
        if (position > 0) {
            restoreWriteOrder();
        }
        while (!positions.isEmpty() && positions.topLong() >= position) {
            positions.popLong();
        }
        changes.truncate(position);
        entryChangeBytes = -1;
        encodedChanges = null;
        change.clear();
        deferredActions.truncate(deferredActions.countBefore(position));
        sizeBytes = statementStartSizes.getLong(keptStatementCount);
        statementStarts.size(keptStatementCount);
        statementStartSizes.size(keptStatementCount);
        while (!parts.isEmpty() && parts.getLast().statementIndex() >= keptStatementCount) {
            parts.removeLast();
        }
    }

    /** Discards the changes, and returns whether the buffers have stayed small enough to keep for another transaction. */
    public boolean clearForReuse() {
        rollbackTo(0);
        moveSources = null;
        return Math.max(positions.elements().length, statementStarts.elements().length) <= MAX_SMALL_CHANGE_COUNT;
    }

    /** Replaces {@code current}, which the transaction has just read under {@code key}, by {@code value}. Returns the change's position. */
    long put(RowKey key, @Nullable ByteSlice current, @Nullable ByteSlice value) {
        sizeBytes += computeSizeBytes(key, current, value);
        SizeLimit.TRANSACTION.check(sizeBytes);
        if (estimateHeapBytes() > heapAllowanceBytes) {
            throw new WouldBlockException();
        }
        positions.add(changes.add(key, current, value));
        return positions.topLong();
    }

    void addMoveSource(long moveSource) {
        if (moveSources == null) {
            moveSources = new LongOpenHashSet();
        }
        moveSources.add(moveSource);
    }

    /** Returns the argument for {@link RecentMoves#addMoves}. */
    public long[] listMoveSources() {
        return moveSources == null ? LongArrays.EMPTY_ARRAY : moveSources.toLongArray();
    }

    /** Repeats the writes of {@code other}, which has other keys. That one is only read, with cursors of this call. */
    void addWritesOf(WriteSet other, int shardId) {
        RowChangeCursor write = new RowChangeCursor();
        RowKey key = new RowKey();
        ByteSlice before = new ByteSlice();
        ByteSlice after = new ByteSlice();
        for (int index = 0; index < other.positions.size(); index++) {
            other.changes.readChange(other.positions.getLong(index), write);
            WorkMeter.chargeWork(ChangeBuffer.SORT_UNITS_PER_CHANGE + write.changeLength());
            key.setToChange(shardId, write);
            var _ = put(key, write.getBefore(before), write.getAfter(after));
        }
        for (long moveSource : other.listMoveSources()) {
            addMoveSource(moveSource);
        }
    }

    /** Visits the writes of the rows of one table. {@code visitor} may read, but not write. */
    void forEachWrite(int storageId, Consumer<RowChangeCursor> visitor) {
        RowChangeCursor write = new RowChangeCursor();
        for (int index = 0; index < positions.size(); index++) {
            changes.readChange(positions.getLong(index), write);
            WorkMeter.chargeWork(ChangeBuffer.SORT_UNITS_PER_CHANGE + write.changeLength());
            if (write.storageId() == storageId && !write.isIndexEntry()) {
                visitor.accept(write);
            }
        }
    }

    /** Returns what one write counts against {@link #MAX_BYTES}. */
    static int computeSizeBytes(RowKey key, @Nullable ByteSlice current, @Nullable ByteSlice value) {
        return CHANGE_OVERHEAD_BYTES
                + key.length()
                + (current == null ? 0 : current.length())
                + (value == null ? 0 : value.length());
    }

    /** Returns a cursor that is valid until the next read. */
    RowChangeCursor readChange(long position) {
        changes.readChange(position, change);
        return change;
    }

    @Override
    public @Nullable ByteSlice get(RowKey key) {
        return findChange(key) != ChangeBuffer.NOT_FOUND
                ? change.getAfter(image)
                : requireNonNull(source).get(key);
    }

    @Override
    public boolean contains(RowKey key) {
        return findChange(key) != ChangeBuffer.NOT_FOUND
                ? change.hasAfter()
                : requireNonNull(source).contains(key);
    }

    @Override
    public boolean isAbsent(RowKey key) {
        return findChange(key) != ChangeBuffer.NOT_FOUND
                ? !change.hasAfter()
                : requireNonNull(source).isAbsent(key);
    }

    @Override
    public void scan(byte[] from, byte[] to, boolean reverse, Predicate<ScannedEntry> visitor) {
        if (isEmpty()) {
            requireNonNull(source).scan(from, to, reverse, visitor);
        } else {
            OverlayScan.run(
                    requireNonNull(source),
                    List.of(changes.createView(changes.getEndPosition())),
                    from,
                    to,
                    reverse,
                    visitor);
        }
    }

    /** Returns the position of the last write of {@code key}. */
    long findChange(RowKey key) {
        return changes.find(key, changes.getEndPosition(), change);
    }

    /** Sorts and measures the changes within a run, which the work meter moves off the event loop if they are many. */
    void prepareCommit() {
        if (positions.size() > MAX_SMALL_CHANGE_COUNT) {
            WorkMeter.chargeWork((long) ChangeBuffer.SORT_UNITS_PER_CHANGE * positions.size());
            var _ = computeEntryChangeBytes();
        }
    }

    /** Returns whether the changes are ready to commit, and so many that {@link #encodeChanges} should run off the event loop. */
    public boolean needsEncodingOffLoop() {
        return entryChangeBytes > 0 && positions.size() > MAX_CHANGES_ENCODED_ON_LOOP;
    }

    public void encodeChanges() {
        encodedChanges = new EntryEncoder().encodeChanges(this);
    }

    byte @Nullable [] findEncodedChanges() {
        return encodedChanges;
    }

    int computeEntryChangeBytes() {
        if (entryChangeBytes < 0) {
            entryChangeBytes = new EntryEncoder().computeChangeBytes(this);
        }
        return entryChangeBytes;
    }

    ChangeBuffer changes() {
        return changes;
    }

    /** Returns the positions of all writes by key, and those of one key from the first to the last. */
    LongArrayList sortByKey() {
        if (!isSorted) {
            changes.sortByKey(positions);
            isSorted = true;
        }
        return positions;
    }

    private void restoreWriteOrder() {
        if (isSorted) {
            Arrays.sort(positions.elements(), 0, positions.size());
            isSorted = false;
        }
    }
}
