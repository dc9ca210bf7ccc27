package io.lockstep.sql.executor;

import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.sql.plan.Plan;
import io.lockstep.sql.type.ValueCosts;
import io.lockstep.storage.ByteKey;
import io.lockstep.storage.KeyCodec;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Runs a {@link Plan.Recursion}, one step at a time as its rows are read. It keeps the rows of two steps in memory. */
final class RecursionOperator implements Operator {
    private static final String PURPOSE = "the rows of WITH RECURSIVE";
    private static final int KEY_OVERHEAD_BYTES = 80;

    private final ExecutionTask task;
    private final OperatorFactory stepOperators;
    private final Plan.Recursion plan;
    private final Set<ByteKey> outputKeys = new HashSet<>();
    private final OperatorMemory keyMemory;
    private OperatorMemory previousMemory;
    private OperatorMemory currentMemory;
    private List<Object[]> previousRows = List.of();
    private List<Object[]> currentRows = new ArrayList<>();
    private @Nullable Plan nextPlan;
    private @Nullable Operator input;
    private Object @Nullable [] pendingRow;

    RecursionOperator(ExecutionTask task, OperatorFactory operators, Plan.Recursion plan) {
        this.task = task;
        this.stepOperators = operators.createChild();
        this.plan = plan;
        nextPlan = plan.initial();
        keyMemory = task.createReservation();
        previousMemory = task.createReservation();
        currentMemory = task.createReservation();
    }

    @Override
    public Object @Nullable [] nextRow() {
        while (nextPlan != null) {
            task.chargeWork();
            if (input == null) {
                stepOperators.defineLocalScan(plan.name(), this::readPreviousRows);
                input = stepOperators.createOperator(nextPlan);
            }
            pendingRow = pendingRow == null ? input.nextRow() : pendingRow;
            Object[] row = pendingRow;
            if (row == null) {
                finishStep();
                continue;
            }
            long rowBytes = ValueCosts.chargeRow(row);
            ByteKey key = plan.isDistinct() ? encodeKey(row) : null;
            pendingRow = null;
            if (key == null || outputKeys.add(key)) {
                keyMemory.growOrThrow(key == null ? 0 : KEY_OVERHEAD_BYTES + key.bytes().length, PURPOSE);
                currentMemory.growOrThrow(rowBytes, PURPOSE);
                currentRows.add(row);
                return row;
            }
        }
        return null;
    }

    @Override
    public void close() {
        currentRows.clear();
        finishStep();
        outputKeys.clear();
        keyMemory.release();
        previousMemory.release();
    }

    private void finishStep() {
        if (input != null) {
            input.close();
            input = null;
        }
        stepOperators.close();
        previousMemory.release();
        previousMemory = currentMemory;
        currentMemory = task.createReservation();
        previousRows = currentRows;
        currentRows = new ArrayList<>();
        nextPlan = previousRows.isEmpty() ? null : plan.step();
    }

    private Operator readPreviousRows() {
        Iterator<Object[]> rows = previousRows.iterator();
        return () -> {
            task.chargeWork();
            return rows.hasNext() ? rows.next() : null;
        };
    }

    private static ByteKey encodeKey(Object[] row) {
        ByteWriter key = new ByteWriter();
        for (Object value : row) {
            key.writeBytes(KeyCodec.encodeValue(value));
        }
        return new ByteKey(key.toByteArray());
    }
}
