package io.lockstep.projector.input;

import io.lockstep.projector.operator.Operator;
import io.lockstep.projector.operator.StepContext;
import io.lockstep.runtime.codec.ByteReader;
import io.lockstep.sql.catalog.Table;
import io.lockstep.storage.PackedRow;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The changes of a table, as its stored rows, in place. An update that changes none of the used columns is skipped. */
final class TableSource extends Operator {
    private static final ByteReader NO_PAGE = new ByteReader(new byte[0]);

    private final StepContext context;
    private final int[] usedColumns;

    /** The values, up to the last used column, for the rows that were written before a column was added. */
    private final PackedRow missingValues;

    private final int requiredFieldCount;
    private final InitialScan scan;
    private final TableChanges changes;
    private final MergedChanges mergedChanges;
    private final RowChange change = new RowChange();
    private final PackedRow beforeCursor = new PackedRow();
    private final PackedRow afterCursor = new PackedRow();
    private ByteReader page = NO_PAGE;
    private boolean isMerging;
    private @Nullable PackedRow pendingInsertion;

    TableSource(
            StepContext context,
            Table table,
            int[] usedColumns,
            InitialScan scan,
            TableChanges changes,
            MergedChanges mergedChanges) {
        this.context = context;
        this.usedColumns = usedColumns;
        this.scan = scan;
        this.changes = changes;
        this.mergedChanges = mergedChanges;
        requiredFieldCount = Arrays.stream(usedColumns).max().orElse(-1) + 1;
        missingValues = PackedRow.of(table.columns().stream()
                .limit(requiredFieldCount)
                .map(column -> column.missingValue())
                .toArray());
    }

    InitialScan scan() {
        return scan;
    }

    long storageId() {
        return changes.storageId();
    }

    /** Selects the input of the next step, and returns whether there is any. */
    boolean selectChanges(CutChanges cutChanges) {
        changes.open(cutChanges);
        return changes.hasNext();
    }

    /** Selects a span of cuts as the input. It may exceed memory, so each source reads it by itself. */
    void selectMergedChanges(long firstCut, long lastCut) {
        changes.close();
        mergedChanges.selectCuts(firstCut, lastCut);
        isMerging = true;
    }

    /** Reverses {@link #selectChanges}. */
    void releaseChanges() {
        changes.close();
    }

    /** Releases the reader of the last {@link #selectMergedChanges}. */
    void releaseReader() {
        mergedChanges.releaseReader();
    }

    void close() {
        scan.close();
        releaseReader();
        changes.close();
        mergedChanges.release();
    }

    @Override
    public PollResult poll() {
        PollResult result = context.isInitialStep() ? pollScan() : pollChanges();
        if (result == PollResult.CHANGE) {
            return result;
        }
        change.clear();
        beforeCursor.clear();
        afterCursor.clear();
        return pause(result);
    }

    private PollResult pollChanges() {
        PackedRow inserted = pendingInsertion;
        if (inserted != null) {
            pendingInsertion = null;
            return emit(inserted, 1);
        }
        while (isMerging ? !mergedChanges.isComplete() : changes.hasNext()) {
            if (context.shouldYield() || !(isMerging ? mergedChanges.poll(change) : changes.poll(change))) {
                return isMerging && mergedChanges.isComplete() ? endStep() : PollResult.PENDING;
            }
            PackedRow before = wrapImage(beforeCursor, change.beforeOffset, change.beforeLength);
            PackedRow after = wrapImage(afterCursor, change.afterOffset, change.afterLength);
            if (before == null && after != null) {
                return emit(after, 1);
            }
            if (before != null && (after == null || differInUsedColumn(before, after))) {
                pendingInsertion = after;
                return emit(before, -1);
            }
        }
        return endStep();
    }

    private @Nullable PackedRow wrapImage(PackedRow cursor, int offset, int length) {
        return length == RowChange.ABSENT ? null : wrapRow(cursor, change.bytes, offset, length);
    }

    private PackedRow wrapRow(PackedRow cursor, byte[] array, int offset, int length) {
        context.countBytes(length);
        return cursor.wrapLazily(array, offset, length).hasFields(requiredFieldCount)
                ? cursor
                : cursor.wrap(array, offset, length, missingValues);
    }

    private boolean differInUsedColumn(PackedRow before, PackedRow after) {
        for (int column : usedColumns) {
            if (!before.isFieldIdentical(column, after, column)) {
                return true;
            }
        }
        return false;
    }

    private PollResult endStep() {
        changes.close();
        if (isMerging) {
            isMerging = false;
            mergedChanges.release();
        }
        return PollResult.END;
    }

    private PollResult pollScan() {
        while (!page.hasRemaining()) {
            byte[] packedRows = scan.pollPage();
            if (packedRows == null) {
                page = NO_PAGE;
                return scan.isComplete() ? PollResult.END : PollResult.PENDING;
            }
            page = new ByteReader(packedRows);
        }
        if (context.shouldYield()) {
            return PollResult.PENDING;
        }
        int length = page.readVarInt();
        return emit(wrapRow(afterCursor, page.array(), page.skip(length), length), 1);
    }
}
