package io.lockstep.runtime;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;

/** An open file. Thread-safe and blocking. A power loss keeps any subset of the writes since the last sync. */
public interface DiskFile extends Closeable {
    long size() throws IOException;

    /** Fills {@code destination}, or throws {@link java.io.EOFException}. */
    void read(long position, ByteBuffer destination) throws IOException;

    /**
     * Fills {@code destination} if that needs no wait for the device, and otherwise returns false. An event loop may call
     * it, even after {@link #close}. The path of the file must not have been given to another file.
     */
    boolean tryReadCached(long position, byte[] destination);

    /** Writes all of {@code source}. */
    void write(long position, ByteBuffer source) throws IOException;

    void truncate(long size) throws IOException;

    void sync() throws IOException;
}
