package io.lockstep.sql.executor;

import static com.google.common.base.Preconditions.checkState;

import io.lockstep.sql.type.ValueCosts;
import io.lockstep.storage.RowCodec;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Sorts rows by key bytes, merging sorted runs from disk if they exceed memory. Add all rows, then read them. */
final class ExternalSorter implements Operator {

    private static final int ENTRY_OVERHEAD_BYTES = 64;
    private static final long MAX_INLINE_KEY_BYTES = 1 << 20;
    private static final int MIN_DISCARD_ROW_COUNT = 32;
    private static final Comparator<Entry> ORDER = (left, right) -> Arrays.compareUnsigned(left.key(), right.key());

    private final ExecutionTask task;
    private final int maxInlineRows;
    private final OperatorMemory memory;
    private final long rowLimit;
    private final List<SpillRun> runs = new ArrayList<>();
    private final OperatorMemory mergeMemory;
    private List<Entry> buffer = new ArrayList<>();
    private BufferState state = BufferState.FILLING;
    private int bufferIndex;
    private int maxKeyBytes;
    private @Nullable RunMerger merger;

    /** The output of {@link #merger}, unless that is the last merge. */
    private @Nullable SpillRun mergedRun;
    /** The largest key that can still be among the first {@code rowLimit}. */
    private byte @Nullable [] cutoffKey;

    private enum BufferState {
        FILLING,
        SORTING,
        SORTED
    }

    private record Entry(byte[] key, byte[] row) {}

    /** Creates a sorter whose caller reads at most {@code rowLimit} rows. */
    ExternalSorter(ExecutionTask task, long rowLimit) {
        this.task = task;
        this.maxInlineRows = task.tuning().inlineSortRows();
        this.memory = task.createReservation();
        this.mergeMemory = task.createReservation();
        this.rowLimit = rowLimit;
    }

    /** Spills the buffer if it is full. It may suspend, so call it before taking the next row from the input. */
    void spillIfFull() {
        if (state == BufferState.FILLING) {
            return;
        }
        awaitSortedBuffer();
        for (; bufferIndex < buffer.size(); bufferIndex++) {
            task.chargeWork();
            Entry entry = buffer.get(bufferIndex);
            runs.getLast().appendRecord(entry.key());
            runs.getLast().appendRecord(entry.row());
        }
        runs.getLast().finishWriting();
        releaseBuffer();
        state = BufferState.FILLING;
    }

    /** Adds a row. Never suspends, and requires {@link #spillIfFull} between calls. */
    void addRow(byte[] key, Object[] row) {
        checkState(state == BufferState.FILLING, "row added in state %s", state);
        if (cutoffKey != null && Arrays.compareUnsigned(key, cutoffKey) >= 0) {
            return;
        }
        Entry entry = new Entry(key, RowCodec.encode(row));
        buffer.add(entry);
        maxKeyBytes = Math.max(maxKeyBytes, key.length);
        if (!memory.tryGrowWithinPool(estimateEntryBytes(entry))) {
            runs.add(new SpillRun(task));
            sortBuffer();
        } else if (rowLimit <= maxInlineRows / 2 && buffer.size() == getDiscardRowCount()) {
            discardRowsBeyondLimit();
        }
    }

    /** An early cutoff spares most later rows their encoding and sorting. */
    private long getDiscardRowCount() {
        return Math.min(maxInlineRows, Math.max(MIN_DISCARD_ROW_COUNT, 3 * rowLimit));
    }

    private void discardRowsBeyondLimit() {
        buffer.sort(ORDER);
        cutoffKey = buffer.get((int) rowLimit).key();
        buffer.subList((int) rowLimit, buffer.size()).clear();
        memory.release();
        memory.growOrThrow(
                buffer.stream().mapToLong(ExternalSorter::estimateEntryBytes).sum(), "a sort");
    }

    @Override
    public Object @Nullable [] nextRow() {
        if (state == BufferState.FILLING) {
            sortBuffer();
        }
        awaitSortedBuffer();
        task.chargeWork();
        RunMerger finalMerger = mergeExcessRuns();
        byte[] mergedKey = finalMerger.peekKey();
        if (bufferIndex < buffer.size()
                && (mergedKey == null
                        || Arrays.compareUnsigned(buffer.get(bufferIndex).key(), mergedKey) < 0)) {
            ValueCosts.chargeEncodedRow(buffer.get(bufferIndex).row().length);
            return RowCodec.decode(buffer.get(bufferIndex++).row());
        }
        if (mergedKey == null) {
            close();
            return null;
        }
        return RowCodec.decode(finalMerger.takeRow());
    }

    /** Merges runs into longer ones until one merger can read all of them, and returns that merger. May suspend. */
    private RunMerger mergeExcessRuns() {
        while (true) {
            if (merger == null) {
                merger = new RunMerger(takeMergeInputs());
                mergedRun = runs.isEmpty() ? null : new SpillRun(task);
            }
            if (mergedRun == null) {
                return merger;
            }
            for (byte[] key = merger.peekKey(); key != null; key = merger.peekKey()) {
                byte[] row = merger.takeRow();
                mergedRun.appendRecord(key);
                mergedRun.appendRecord(row);
            }
            mergedRun.finishWriting();
            runs.add(mergedRun);
            merger = null;
        }
    }

    /** Removes as many runs as the memory has room for, with one block and one key each. */
    private List<SpillRun> takeMergeInputs() {
        mergeMemory.release();
        List<SpillRun> inputs = new ArrayList<>();
        long runBytes = (long) SpillRun.BLOCK_BYTES + maxKeyBytes;
        while (!runs.isEmpty() && (mergeMemory.tryGrowWithinPool(runBytes) || inputs.size() < 2)) {
            inputs.add(runs.removeFirst());
        }
        return inputs;
    }

    private void sortBuffer() {
        List<Entry> entries = buffer;
        if (entries.size() <= maxInlineRows && (long) entries.size() * maxKeyBytes <= MAX_INLINE_KEY_BYTES) {
            entries.sort(ORDER);
            state = BufferState.SORTED;
        } else {
            state = BufferState.SORTING;
            task.runBlocking(
                    () -> {
                        entries.sort(ORDER);
                        return entries;
                    },
                    _ -> state = BufferState.SORTED);
        }
    }

    private void awaitSortedBuffer() {
        if (state != BufferState.SORTED) {
            throw new Suspension();
        }
    }

    private void releaseBuffer() {
        buffer = new ArrayList<>();
        bufferIndex = 0;
        memory.release();
    }

    private static long estimateEntryBytes(Entry entry) {
        return (long) ENTRY_OVERHEAD_BYTES + entry.key().length + entry.row().length;
    }

    @Override
    public void close() {
        mergeMemory.release();
        releaseBuffer();
    }
}
