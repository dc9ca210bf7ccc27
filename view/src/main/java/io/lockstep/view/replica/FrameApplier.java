package io.lockstep.view.replica;

import static com.google.common.base.Preconditions.checkState;

import io.lockstep.protocol.stream.ChangeFormat;
import io.lockstep.protocol.stream.ChangeReader;
import io.lockstep.protocol.stream.Frame;
import io.lockstep.protocol.stream.StreamPosition;
import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.view.table.IndexTables;
import java.util.ArrayList;
import java.util.List;

/**
 * Applies frames to the tables. Changes to different blocks commute, so a change to an evicted block is deferred while
 * the rest proceed, and all the missing blocks are then loaded together.
 */
final class FrameApplier {
    private record DeferredChanges(long cut, byte[] payload) {}

    private final IndexTables tables;
    private final ByteWriter deferredPayload = new ByteWriter();
    private List<DeferredChanges> deferred = new ArrayList<>();
    private StreamPosition position;

    FrameApplier(IndexTables tables, StreamPosition position) {
        this.tables = tables;
        this.position = position;
    }

    /** Returns the next frame to apply. The tables reflect all earlier frames if {@link #isComplete}. */
    StreamPosition getPosition() {
        return position;
    }

    boolean isComplete() {
        return deferred.isEmpty();
    }

    /** Applies the next frame. No block may have been installed since a change was last deferred. */
    void applyFrame(Frame frame) {
        checkState(
                frame.continuesFrom(position),
                "frame (%s, %s) does not continue from %s",
                frame.cut(),
                frame.part(),
                position);
        applyChanges(frame.cut(), frame.payload());
        position = frame.nextPosition();
    }

    void retryDeferred() {
        if (!deferred.isEmpty()) {
            List<DeferredChanges> retried = deferred;
            deferred = new ArrayList<>();
            retried.forEach(changes -> applyChanges(changes.cut(), changes.payload()));
        }
        tables.growLookups();
    }

    private void applyChanges(long cut, byte[] payload) {
        ChangeReader change = new ChangeReader(payload);
        while (change.next()) {
            if (!tables.apply(change, cut)) {
                ChangeFormat.writeChange(
                        deferredPayload, change.channel(), change.copyKey(), change.copyValue(), change.weight());
            }
        }
        if (deferredPayload.size() > 0) {
            deferred.add(new DeferredChanges(cut, deferredPayload.toByteArray()));
            deferredPayload.reset();
        }
    }
}
