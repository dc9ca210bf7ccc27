package io.lockstep.runtime;

import org.jspecify.annotations.Nullable;

/** A client's byte stream. Its methods are called on the event loop of its lane. */
public interface Connection {
    int lane();

    /** Sends the bytes, and queues a copy of those that the socket does not take. Each call costs a system call. */
    void write(byte[] bytes, int offset, int length);

    /** Returns false while the client has not drained earlier writes. */
    boolean isWritable();

    void setReading(boolean enabled);

    boolean isLoopback();

    /** Returns the client's {@code host:port}, or null if the connection has none. */
    default @Nullable String findClientAddress() {
        return null;
    }

    /** Returns whether this connection must not get a session, because the node has too few file descriptors left. */
    default boolean exceedsDescriptorLimit() {
        return false;
    }

    boolean supportsTls();

    default boolean requiresTls() {
        return supportsTls() && !isLoopback();
    }

    /** Treats all bytes after the earlier writes as TLS, with this side as the server. */
    void startTls();

    /** Closes after sending the earlier writes, as far as the client accepts them. */
    void close();

    /** Closes at once, and frees the queued output. */
    default void abort() {
        close();
    }
}
