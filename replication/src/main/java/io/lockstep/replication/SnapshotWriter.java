package io.lockstep.replication;

/** Installs the chunks of a {@link SnapshotReader} in order. No method is called while a callback is outstanding. */
public interface SnapshotWriter {
    void writeChunk(byte[] chunk, Runnable onWritten);

    /** Stores the snapshot's position as the applied position and makes the state durable. */
    void finish(Runnable onDurable);

    /** Drops the chunks written so far, which leaves the empty state at {@link LogPosition#ZERO}. */
    void abort();
}
