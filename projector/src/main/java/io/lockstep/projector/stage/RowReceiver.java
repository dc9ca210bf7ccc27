package io.lockstep.projector.stage;

import io.lockstep.projector.operator.StepContext;
import io.lockstep.protocol.stream.ChangeFormat;
import io.lockstep.protocol.stream.ChangeReader;
import io.lockstep.protocol.stream.Subscription;
import io.lockstep.storage.RowCodec;
import java.util.List;

/** Decodes the rows that an exchange delivers, and passes its error rows on. */
public final class RowReceiver extends ExchangeReceiver {
    private final StepContext context;
    private final int columnCount;

    public RowReceiver(StepContext context, List<Subscription> subscriptions, int columnCount) {
        super(context, subscriptions);
        this.context = context;
        this.columnCount = columnCount;
    }

    @Override
    boolean acceptChange(ChangeReader reader) {
        if (reader.channel() == ChangeFormat.ERROR_CHANNEL) {
            context.emitError(ChangeFormat.ERROR_CODEC.decode(reader.copyValue()), reader.weight());
            return false;
        }
        Object[] row = new Object[columnCount];
        RowCodec.decodeInto(reader.payload(), reader.valueOffset(), reader.valueLength(), null, row);
        emit(row, reader.weight());
        return true;
    }
}
