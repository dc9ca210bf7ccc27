package io.lockstep.projector.stage;

import io.lockstep.projector.operator.EncodedChange;
import io.lockstep.protocol.stream.ChangeReader;
import java.util.function.Consumer;

/** Gathers the encoded changes that all projector partitions have for some view partitions, without decoding them. */
public final class ViewChangeRelay extends ExchangeReceiver {
    private final Consumer<EncodedChange> sink;
    private final EncodedChange change = new EncodedChange();

    public ViewChangeRelay(Stage stage, int sourceCount, Subscriber subscriber, Consumer<EncodedChange> sink) {
        super(stage, sourceCount, subscriber);
        this.sink = sink;
    }

    @Override
    boolean acceptChange(ChangeReader reader) {
        change.readFrom(reader);
        sink.accept(change);
        change.trim();
        return false;
    }
}
