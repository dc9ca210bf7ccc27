package io.lockstep.projector.input;

import io.lockstep.projector.operator.Operator;
import io.lockstep.projector.operator.StepContext;
import io.lockstep.runtime.codec.ByteReader;
import io.lockstep.sql.catalog.Table;
import io.lockstep.storage.RowCodec;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The changes of some columns of a table. An update that changes none of them is skipped. */
final class TableSource extends Operator {
    private final StepContext context;
    private final Table table;
    private final int[] columns;
    private final InitialScan scan;
    private final TableChanges changes;
    private final CutCursor mergeCursor;
    private final boolean[] isColumnUsed;
    private final Object[] scannedRow;
    private ByteReader page = new ByteReader(new byte[0]);

    private @Nullable MergedChanges mergedChanges;
    private Object @Nullable [] pendingInsertion;

    TableSource(
            StepContext context,
            Table table,
            int[] columns,
            InitialScan scan,
            TableChanges changes,
            CutCursor mergeCursor) {
        this.context = context;
        this.table = table;
        this.columns = columns;
        this.scan = scan;
        this.changes = changes;
        this.mergeCursor = mergeCursor;
        scannedRow = new Object[table.columns().size()];
        isColumnUsed = new boolean[scannedRow.length];
        Arrays.stream(columns).filter(column -> column >= 0).forEach(column -> isColumnUsed[column] = true);
    }

    InitialScan scan() {
        return scan;
    }

    /** Selects the input of the next step, and returns whether there is any. */
    boolean selectChanges(CutChanges cutChanges) {
        changes.open(cutChanges);
        return changes.hasNext();
    }

    /** Selects a span of cuts as the input. It may exceed memory, so each source reads it by itself. */
    void selectMergedChanges(long firstCut, long lastCut) {
        changes.close();
        mergedChanges = new MergedChanges(context, mergeCursor, changes, firstCut, lastCut);
    }

    void close() {
        scan.close();
        changes.close();
        mergeCursor.release();
    }

    @Override
    public PollResult poll() {
        PollResult result = context.isInitialStep() ? pollScan() : pollChanges();
        return result == PollResult.CHANGE ? result : pause(result);
    }

    private PollResult pollChanges() {
        if (pendingInsertion != null) {
            Object[] row = pendingInsertion;
            pendingInsertion = null;
            return emit(row, 1);
        }
        while (mergedChanges == null ? changes.hasNext() : !mergedChanges.isComplete()) {
            RowChange change = context.shouldYield() ? null : pollRowChange();
            if (change == null) {
                return mergedChanges != null && mergedChanges.isComplete() ? endStep() : PollResult.PENDING;
            }
            context.countBytes(change.getImageBytes());
            Object[] before = selectImageColumns(change.getBefore(isColumnUsed));
            Object[] after = selectImageColumns(change.getAfter(isColumnUsed));
            if (before == null && after != null) {
                return emit(after, 1);
            }
            if (before != null && !Arrays.deepEquals(before, after)) {
                pendingInsertion = after;
                return emit(before, -1);
            }
        }
        return endStep();
    }

    private @Nullable RowChange pollRowChange() {
        return mergedChanges == null ? changes.poll() : mergedChanges.poll();
    }

    private PollResult endStep() {
        changes.close();
        mergedChanges = null;
        mergeCursor.release();
        return PollResult.END;
    }

    private PollResult pollScan() {
        while (!page.hasRemaining()) {
            byte[] packedRows = scan.pollPage();
            if (packedRows == null) {
                page = new ByteReader(new byte[0]);
                Arrays.fill(scannedRow, null);
                return scan.isComplete() ? PollResult.END : PollResult.PENDING;
            }
            page = new ByteReader(packedRows);
        }
        if (context.shouldYield()) {
            return PollResult.PENDING;
        }
        int length = page.readVarInt();
        context.countBytes(length);
        int fieldCount = RowCodec.decodeInto(page.array(), page.skip(length), length, isColumnUsed, scannedRow);
        return emit(selectColumns(scannedRow, fieldCount), 1);
    }

    private Object @Nullable [] selectImageColumns(Object @Nullable [] image) {
        return image == null ? null : selectColumns(image, image.length);
    }

    private Object[] selectColumns(Object[] storedRow, int fieldCount) {
        Object[] row = new Object[columns.length];
        for (int i = 0; i < columns.length; i++) {
            int column = columns[i];
            if (column >= 0) {
                row[i] = column < fieldCount
                        ? storedRow[column]
                        : table.columns().get(column).missingValue();
            }
        }
        return row;
    }
}
