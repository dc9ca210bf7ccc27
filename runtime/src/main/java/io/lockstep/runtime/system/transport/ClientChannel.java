package io.lockstep.runtime.system.transport;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.base.Throwables;
import com.google.common.net.HostAndPort;
import com.google.common.net.InetAddresses;
import io.lockstep.runtime.Cancellable;
import io.lockstep.runtime.Connection;
import io.lockstep.runtime.ConnectionHandler;
import io.lockstep.runtime.EventLoop;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.WriteBufferWaterMark;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Adapts a client's socket to a {@link Connection}. */
public final class ClientChannel extends ChannelInboundHandlerAdapter implements Connection {
    private static final Logger LOG = LoggerFactory.getLogger(ClientChannel.class);
    private static final WriteBufferWaterMark OUTPUT_LIMITS = new WriteBufferWaterMark(32 << 10, 64 << 10);
    private static final long CLOSE_TIMEOUT_NANOS = SECONDS.toNanos(5);

    private final Channel channel;
    private final SocketWriter writer;
    private final int lane;
    private final EventLoop loop;
    private final @Nullable ClientEncryption tls;
    private final boolean exceedsLimit;
    private final Function<Connection, ConnectionHandler> acceptor;
    private @Nullable ConnectionHandler handler;

    public ClientChannel(
            Channel channel,
            int lane,
            EventLoop loop,
            @Nullable ClientEncryption tls,
            boolean exceedsLimit,
            Function<Connection, ConnectionHandler> acceptor) {
        this.channel = channel;
        this.writer =
                new SocketWriter(channel, addedBytes -> requireNonNull(handler).onQueuedOutputChanged(addedBytes));
        this.lane = lane;
        this.loop = loop;
        this.tls = tls;
        this.exceedsLimit = exceedsLimit;
        this.acceptor = acceptor;
        channel.config().setWriteBufferWaterMark(OUTPUT_LIMITS).setRecvByteBufAllocator(SharedReadBuffer.INSTANCE);
    }

    @Override
    public int lane() {
        return lane;
    }

    @Override
    public void write(byte[] bytes, int offset, int length) {
        writer.write(bytes, offset, length);
    }

    @Override
    public boolean isWritable() {
        return writer.isWritable();
    }

    @Override
    public void setReading(boolean enabled) {
        channel.config().setAutoRead(enabled);
    }

    @Override
    public boolean isLoopback() {
        return Sockets.isLoopback(channel);
    }

    @Override
    public @Nullable String findClientAddress() {
        return channel.remoteAddress() instanceof InetSocketAddress remote
                ? HostAndPort.fromParts(InetAddresses.toAddrString(remote.getAddress()), remote.getPort())
                        .toString()
                : null;
    }

    @Override
    public boolean exceedsDescriptorLimit() {
        return exceedsLimit;
    }

    @Override
    public boolean supportsTls() {
        return tls != null;
    }

    @Override
    public boolean requiresTls() {
        return tls != null && tls.isRequired() && !isLoopback();
    }

    @Override
    public void startTls() {
        writer.markEncrypted();
        channel.pipeline()
                .addFirst(
                        new SharedReadBuffer.CopyingHandler(),
                        requireNonNull(tls).context().newHandler(channel.alloc()));
    }

    @Override
    public void close() {
        Cancellable timeout = loop.schedule(CLOSE_TIMEOUT_NANOS, () -> Sockets.close(channel));
        channel.writeAndFlush(Unpooled.EMPTY_BUFFER).addListener(_ -> {
            timeout.cancel();
            Sockets.close(channel);
        });
    }

    @Override
    public void abort() {
        // Starting before the TLS handler skips its wait for the client to take a closing message.
        if (channel.isOpen()) {
            var _ = channel.pipeline().firstContext().close();
        }
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
        handler = acceptor.apply(this);
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object bytes) {
        requireNonNull(handler).onData((ByteBuf) bytes);
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
        requireNonNull(handler).onReadComplete();
    }

    @Override
    public void channelWritabilityChanged(ChannelHandlerContext context) {
        // Deferred, because Netty raises this event inside write(), where the handler does not expect a call.
        if (channel.isWritable()) {
            loop.execute(() -> channel.pipeline().fireUserEventTriggered(OUTPUT_LIMITS));
        }
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (event instanceof WriteBufferWaterMark && channel.isWritable()) {
            requireNonNull(handler).onWritable();
        }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        requireNonNull(handler).onClosed();
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        if (Throwables.getRootCause(cause) instanceof IOException) {
            LOG.debug("Connection from {} failed: {}", channel.remoteAddress(), cause.toString());
        } else {
            LOG.error("Closing the connection from {}", channel.remoteAddress(), cause);
        }
        Sockets.close(channel);
    }
}
