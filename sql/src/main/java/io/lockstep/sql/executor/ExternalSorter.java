package io.lockstep.sql.executor;

import static com.google.common.base.Preconditions.checkState;

import io.lockstep.storage.RowCodec;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/** Sorts rows by key bytes, merging sorted runs from disk if they exceed memory. Add all rows, then read them. */
final class ExternalSorter implements Operator {

    private static final int ENTRY_OVERHEAD_BYTES = 64;
    private static final Comparator<Entry> ORDER = (left, right) -> Arrays.compareUnsigned(left.key(), right.key());

    private final ExecutionTask task;
    private final int maxInlineRows;
    private final OperatorMemory memory;
    private final long rowLimit;
    private final PriorityQueue<RunHead> heads = new PriorityQueue<>(Comparator.comparing(RunHead::entry, ORDER));
    private final ArrayDeque<SpillRun> runsWithoutHead = new ArrayDeque<>();
    private List<Entry> buffer = new ArrayList<>();
    private BufferState state = BufferState.FILLING;
    private int bufferIndex;
    /** The largest key that can still be among the first {@code rowLimit}. */
    private byte @Nullable [] cutoffKey;

    private enum BufferState {
        FILLING,
        SORTING,
        SORTED
    }

    private record Entry(byte[] key, byte[] row) {}

    private record RunHead(Entry entry, SpillRun run) {}

    /** Creates a sorter whose caller reads at most {@code rowLimit} rows. */
    ExternalSorter(ExecutionTask task, long rowLimit) {
        this.task = task;
        this.maxInlineRows = task.tuning().inlineSortRows();
        this.memory = task.createReservation();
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
            runsWithoutHead.getLast().appendRow(new Object[] {entry.key(), entry.row()});
        }
        runsWithoutHead.getLast().finishWriting();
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
        if (!memory.tryGrow(estimateEntryBytes(entry))) {
            runsWithoutHead.add(new SpillRun(task));
            sortBuffer();
        } else if (buffer.size() == maxInlineRows && rowLimit <= maxInlineRows / 2) {
            discardRowsBeyondLimit();
        }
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
        readRunHeads();
        task.chargeWork();
        RunHead head = heads.peek();
        if (bufferIndex < buffer.size() && (head == null || ORDER.compare(buffer.get(bufferIndex), head.entry()) < 0)) {
            return RowCodec.decode(buffer.get(bufferIndex++).row());
        }
        if (head == null) {
            releaseBuffer();
            return null;
        }
        runsWithoutHead.add(heads.remove().run());
        return RowCodec.decode(head.entry().row());
    }

    private void readRunHeads() {
        while (!runsWithoutHead.isEmpty()) {
            Object[] pair = runsWithoutHead.getFirst().nextRow();
            SpillRun run = runsWithoutHead.removeFirst();
            if (pair != null) {
                heads.add(new RunHead(new Entry((byte[]) pair[0], (byte[]) pair[1]), run));
            }
        }
    }

    private void sortBuffer() {
        List<Entry> entries = buffer;
        if (entries.size() <= maxInlineRows) {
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
        releaseBuffer();
    }
}
