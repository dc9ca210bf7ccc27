package io.lockstep.runtime;

import java.io.IOException;
import java.util.List;

/**
 * The files under a node's data directory, named by relative paths. Thread-safe and blocking: after start-up, call it
 * through {@link EventLoop#runBlocking}. Creating, renaming and deleting a file are durable on return.
 */
public interface Disk {
    /** Opens {@code path}, creating it and its directories if needed. */
    DiskFile open(String path) throws IOException;

    /** Returns the sorted file names in {@code directory}, or none if it does not exist. */
    List<String> list(String directory) throws IOException;

    /** Renames atomically, replacing {@code target}. */
    void rename(String source, String target) throws IOException;

    /** Deletes {@code path} if it exists. Open handles stay readable. */
    void delete(String path) throws IOException;

    long usableBytes() throws IOException;
}
