package io.lockstep.runtime.system.transport;

import io.lockstep.runtime.os.SocketCalls;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelOutboundBuffer;
import io.netty.channel.unix.UnixChannel;
import java.util.function.IntConsumer;

/** Writes to a channel on its event loop, and bypasses Netty's buffers and pipeline while the socket has room. */
public final class SocketWriter {
    private final Channel channel;
    private final IntConsumer queueListener;

    private boolean isEncrypted;
    private boolean mayHaveQueuedOutput = true;

    public SocketWriter(Channel channel) {
        this(channel, _ -> {});
    }

    /** {@code queueListener} gets each change in the number of bytes that {@link #write} has queued. */
    SocketWriter(Channel channel, IntConsumer queueListener) {
        this.queueListener = queueListener;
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
            ChannelFuture queued = channel.writeAndFlush(channel.alloc()
                            .ioBuffer(remainingBytes)
                            .writeBytes(bytes, offset + sentBytes, remainingBytes))
                    .addListener(ChannelFutureListener.CLOSE_ON_FAILURE);
            if (!queued.isDone()) {
                queued.addListener(_ -> queueListener.accept(-remainingBytes));
                queueListener.accept(remainingBytes);
            }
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
