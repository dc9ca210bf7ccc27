package io.lockstep.projector.operator;

import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.storage.PackedRow;
import io.lockstep.storage.RowCodec;

/** Replaces the last column of each row, an array, by each of its elements and their positions. */
public final class UnnestOperator extends Operator {
    private final StepContext context;
    private final Operator input;
    private final int arrayColumn;
    private final RowBuffer output;
    private int elementOffset;
    private int endOffset;
    private long position;

    public UnnestOperator(StepContext context, Operator input, int arrayColumn) {
        this.context = context;
        this.input = input;
        this.arrayColumn = arrayColumn;
        output = new RowBuffer(context);
    }

    @Override
    public PollResult poll() {
        output.clear();
        while (elementOffset == endOffset) {
            PollResult result = input.poll();
            if (result != PollResult.CHANGE) {
                return pause(result);
            }
            PackedRow row = input.row();
            endOffset = RowCodec.skipField(row.array(), row.getFieldOffset(arrayColumn));
            elementOffset = row.isNull(arrayColumn)
                    ? endOffset
                    : RowCodec.payloadOffset(row.array(), row.getFieldOffset(arrayColumn));
            position = 0;
        }
        if (context.shouldYield()) {
            return pause(PollResult.PENDING);
        }
        ByteWriter fields = output.startRow();
        input.row().copyFields(0, arrayColumn, fields);
        int nextOffset = RowCodec.skipField(input.row().array(), elementOffset);
        fields.writeBytes(input.row().array(), elementOffset, nextOffset - elementOffset);
        RowCodec.writeLong(fields, ++position);
        elementOffset = nextOffset;
        context.countBytes(fields.size());
        return emit(output.finishRow(), input.weight());
    }
}
