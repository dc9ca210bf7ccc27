package io.lockstep.runtime;

/** A bound address. Its methods are called on the event loop of its lane. */
public interface Endpoint {
    /** The largest encoded message. Bulk transfers stay near 1 MiB so that other traffic interleaves. */
    int MAX_MESSAGE_BYTES = 128 << 20;

    Address address();

    EventLoop loop();

    /**
     * Sends without blocking, and never delivers within the call. A message may be lost, delayed, duplicated or
     * reordered, although a healthy connection is FIFO. All messages of one loop iteration to one peer lane share one
     * socket write. Messages to a congested peer are dropped, so a bulk sender needs its own window.
     */
    void send(Address destination, Message message);

    void close();
}
