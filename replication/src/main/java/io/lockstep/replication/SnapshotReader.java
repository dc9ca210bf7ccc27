package io.lockstep.replication;

/** Exports a pinned state as a sequence of chunks. At most one read is outstanding, and none at {@link #close}. */
public interface SnapshotReader {
    /** Returns the position of the last entry that the snapshot includes. */
    LogPosition position();

    /** Reads the next chunk, of about 1 MiB. The callback may run within the call. */
    void readChunk(ChunkCallback callback);

    void close();

    /** Receives one chunk, which may be empty. */
    @FunctionalInterface
    interface ChunkCallback {
        void onChunk(byte[] chunk, boolean last);
    }
}
