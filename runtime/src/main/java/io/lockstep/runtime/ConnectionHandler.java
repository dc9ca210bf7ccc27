package io.lockstep.runtime;

import io.netty.buffer.ByteBuf;

/** Receives the events of one {@link Connection}, on its event loop. An exception closes the connection. */
public interface ConnectionHandler {
    /** Must release {@code bytes} before it returns, because the next read may reuse them. */
    void onData(ByteBuf bytes);

    /** Signals that no more input is available now, which is the time to write the batched output. */
    void onReadComplete();

    void onWritable();

    /** Reports that the output which waits for the client has grown or shrunk. It may be called within {@link Connection#write}. */
    default void onQueuedOutputChanged(int addedBytes) {}

    void onClosed();
}
