package io.lockstep.runtime;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;

/** An open file. Thread-safe and blocking. A power loss keeps any subset of the writes since the last sync. */
public interface DiskFile extends Closeable {
    long size() throws IOException;

    /** Fills {@code destination}, or throws {@link java.io.EOFException}. */
    void read(long position, ByteBuffer destination) throws IOException;

    /** Writes all of {@code source}. */
    void write(long position, ByteBuffer source) throws IOException;

    void truncate(long size) throws IOException;

    void sync() throws IOException;
}
