package io.lockstep.projector.input;

import org.jspecify.annotations.Nullable;

/** Reads cuts in ascending order, each from whichever {@link CutReader} of the event loop can serve it. */
final class CutCursor {
    private final ShardInputs inputs;
    private final ShardSet shards;
    private @Nullable CutReader reader;
    private long requestedCut;

    CutCursor(ShardInputs inputs, ShardSet shards) {
        this.inputs = inputs;
        this.shards = shards;
    }

    long requestedCut() {
        return requestedCut;
    }

    /** Returns the changes of {@code cut}, or null if they have not all arrived. */
    @Nullable
    CutChanges readCut(long cut) {
        return seek(cut).readCut(cut);
    }

    /** Makes a reader keep the cuts from {@code cut} on, and returns it. */
    CutReader seek(long cut) {
        requestedCut = cut;
        CutReader current = inputs.findOrOpenReader(shards, cut);
        if (!current.equals(reader)) {
            release();
            current.addConsumer(this);
            reader = current;
        }
        return current;
    }

    /** Lets the reader discard its cuts. The cursor stays usable. */
    void release() {
        if (reader != null) {
            inputs.detachConsumer(reader, this);
            reader = null;
        }
    }
}
