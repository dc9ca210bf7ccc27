package io.lockstep.protocol.transfer;

import io.lockstep.storage.KeyCodec;
import io.lockstep.storage.StateReader;
import io.lockstep.storage.StateSnapshot;
import io.lockstep.storage.StateStore;
import java.io.Closeable;
import java.io.IOException;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The entries of one checkpoint, which do not change until the reader is closed. Blocking. */
public interface CheckpointReader extends Closeable {
    /** Visits the entries from the one with {@code fromKey}, or from the first, until the visitor returns false. */
    void scan(byte @Nullable [] fromKey, StateReader.EntryVisitor visitor) throws IOException;

    /** Returns a reader of the entries that {@code store} now has under {@code prefix}. Does not block. */
    static CheckpointReader ofPrefix(StateStore store, byte[] prefix) {
        StateSnapshot snapshot = store.openSnapshot();
        return new CheckpointReader() {
            @Override
            public void scan(byte @Nullable [] fromKey, StateReader.EntryVisitor visitor) {
                snapshot.scan(Objects.requireNonNullElse(fromKey, prefix), KeyCodec.prefixEnd(prefix), false, visitor);
            }

            @Override
            public void close() {
                snapshot.close();
            }
        };
    }
}
