package io.lockstep.runtime;

import io.netty.buffer.ByteBuf;

/** Receives the events of one {@link Connection}, on its event loop. An exception closes the connection. */
public interface ConnectionHandler {
    /** Takes ownership of {@code bytes}, and must release them. */
    void onData(ByteBuf bytes);

    /** Signals that no more input is available now, which is the time to write the batched output. */
    void onReadComplete();

    void onWritable();

    void onClosed();
}
