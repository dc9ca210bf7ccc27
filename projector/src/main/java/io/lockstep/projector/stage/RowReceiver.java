package io.lockstep.projector.stage;

import io.lockstep.projector.operator.StepContext;
import io.lockstep.protocol.stream.ChangeFormat;
import io.lockstep.protocol.stream.ChangeReader;
import io.lockstep.storage.PackedRow;

/** Emits the rows that an exchange delivers, in place, and passes its error rows on. */
public final class RowReceiver extends ExchangeReceiver {
    private final StepContext context;
    private final PackedRow row = new PackedRow();

    public RowReceiver(Stage stage, int sourceCount, Subscriber subscriber) {
        super(stage, sourceCount, subscriber);
        this.context = stage;
    }

    @Override
    public PollResult poll() {
        row.clear();
        return super.poll();
    }

    @Override
    boolean acceptChange(ChangeReader reader) {
        if (reader.channel() == ChangeFormat.ERROR_CHANNEL) {
            context.emitError(ChangeFormat.ERROR_CODEC.decode(reader.copyValue()), reader.weight());
            return false;
        }
        emit(row.wrapLazily(reader.payload(), reader.valueOffset(), reader.valueLength()), reader.weight());
        return true;
    }
}
