package io.lockstep.projector.input;

import io.lockstep.projector.operator.Operator;
import io.lockstep.projector.operator.StepContext;
import io.lockstep.runtime.codec.ByteReader;
import io.lockstep.sql.catalog.Table;
import io.lockstep.storage.RowCodec;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The changes of some columns of a table. An update that changes none of them is skipped. */
final class TableSource extends Operator {
    private final StepContext context;
    private final Table table;
    private final int[] columns;
    private final InitialScan scan;
    private final CutCursor mergeCursor;
    private final boolean[] isColumnUsed;
    private final Object[] scannedRow;
    private ByteReader page = new ByteReader(new byte[0]);
    private List<RowChange> changes = List.of();
    private int changeIndex;
    private @Nullable MergedChanges mergedChanges;
    private Object @Nullable [] pendingInsertion;

    TableSource(StepContext context, Table table, int[] columns, InitialScan scan, CutCursor mergeCursor) {
        this.context = context;
        this.table = table;
        this.columns = columns;
        this.scan = scan;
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
        changes = cutChanges.getChanges(table.storageId());
        changeIndex = 0;
        return !changes.isEmpty();
    }

    /** Selects a span of cuts as the input. It may exceed memory, so each source reads it by itself. */
    void selectMergedChanges(long firstCut, long lastCut) {
        changes = List.of();
        mergedChanges = new MergedChanges(context, mergeCursor, table.storageId(), firstCut, lastCut);
    }

    void close() {
        scan.close();
        mergeCursor.release();
    }

    @Override
    public PollResult poll() {
        return context.isInitialStep() ? pollScan() : pollChanges();
    }

    private PollResult pollChanges() {
        if (pendingInsertion != null) {
            Object[] row = pendingInsertion;
            pendingInsertion = null;
            return emit(row, 1);
        }
        while (mergedChanges == null ? changeIndex < changes.size() : !mergedChanges.isComplete()) {
            RowChange change = context.shouldYield() ? null : pollRowChange();
            if (change == null) {
                return mergedChanges != null && mergedChanges.isComplete() ? endStep() : PollResult.PENDING;
            }
            Object[] before = selectImageColumns(change.getBefore());
            Object[] after = selectImageColumns(change.getAfter());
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
        return mergedChanges == null ? changes.get(changeIndex++) : mergedChanges.poll();
    }

    private PollResult endStep() {
        changes = List.of();
        mergedChanges = null;
        mergeCursor.release();
        return PollResult.END;
    }

    private PollResult pollScan() {
        while (!page.hasRemaining()) {
            byte[] packedRows = scan.pollPage();
            if (packedRows == null) {
                return scan.isComplete() ? PollResult.END : PollResult.PENDING;
            }
            page = new ByteReader(packedRows);
        }
        if (context.shouldYield()) {
            return PollResult.PENDING;
        }
        int length = page.readVarInt();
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
