package io.lockstep.gateway.session;

import java.util.List;

/** The data that a transaction block has returned to its client, which may put it into any later write. */
final class ClientReads {
    private final RowCopies originals = new RowCopies();
    private boolean isOriginalRemoved;

    void recordRead(ReadFootprint read) {
        originals.addRead(read);
    }

    /** Records a write whose deletions, and whose values in {@code overwrittenColumns}, an undo of the schema changes keeps. */
    void recordLastingWrite(WriteFootprint write, List<Integer> overwrittenColumns) {
        isOriginalRemoved = isOriginalRemoved || originals.isOriginalRemoved(write, overwrittenColumns);
    }

    RowCopies getOriginals() {
        return originals;
    }

    boolean isOriginalRemoved() {
        return isOriginalRemoved;
    }

    void clear() {
        originals.clear();
        isOriginalRemoved = false;
    }
}
