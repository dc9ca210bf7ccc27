package io.lockstep.runtime.system.transport;

import io.lockstep.runtime.os.SocketCalls;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelOutboundBuffer;
import io.netty.channel.unix.UnixChannel;

/** Writes to a channel on its event loop, and bypasses Netty's buffers and pipeline while the socket has room. */
public final class SocketWriter {
    private final Channel channel;

    private boolean isEncrypted;
    private boolean mayHaveQueuedOutput = true;

    public SocketWriter(Channel channel) {
        this.channel = channel;
    }

    public Channel channel() {
        return channel;
    }

    /** Makes all later output pass through the pipeline. */
    public void markEncrypted() {
        isEncrypted = true;
    }

    public boolean isWritable() {
        return !mayHaveQueuedOutput || channel.isWritable();
    }

    public void write(byte[] bytes, int offset, int length) {
        int sentBytes = trySendDirectly(bytes, offset, length);
        if (sentBytes < length) {
            // Netty waits until the socket has room, or closes the channel if the socket has failed.
            int remainingBytes = length - sentBytes;
            Sockets.send(
                    channel,
                    channel.alloc().ioBuffer(remainingBytes).writeBytes(bytes, offset + sentBytes, remainingBytes));
            mayHaveQueuedOutput = true;
        }
    }

    /** Queues {@code bytes} until the channel is flushed. */
    public ChannelFuture enqueue(ByteBuf bytes) {
        mayHaveQueuedOutput = true;
        return channel.write(bytes);
    }

    private int trySendDirectly(byte[] bytes, int offset, int length) {
        // Only this thread closes the channel, so the descriptor of an open one cannot be reused during the call.
        return !isEncrypted && channel instanceof UnixChannel socket && socket.isOpen() && !hasQueuedOutput()
                ? SocketCalls.trySend(socket.fd().intValue(), bytes, offset, length)
                : 0;
    }

    private boolean hasQueuedOutput() {
        if (mayHaveQueuedOutput) {
            ChannelOutboundBuffer queue = channel.unsafe().outboundBuffer();
            mayHaveQueuedOutput = queue == null || !queue.isEmpty();
        }
        return mayHaveQueuedOutput;
    }
}
