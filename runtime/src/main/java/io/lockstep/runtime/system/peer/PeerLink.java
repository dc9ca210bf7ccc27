package io.lockstep.runtime.system.peer;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.lockstep.runtime.Address;
import io.lockstep.runtime.Cancellable;
import io.lockstep.runtime.Message;
import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.runtime.system.transport.Sockets;
import io.lockstep.runtime.system.transport.SystemEventLoop;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.epoll.EpollChannelOption;
import java.net.InetSocketAddress;
import org.jspecify.annotations.Nullable;

/** Batches the messages of one event loop to one lane of one peer, and connects on demand. */
final class PeerLink {
    private static final int FLUSH_THRESHOLD_BYTES = 256 << 10;
    private static final int MAX_BYTES_WHILE_CONNECTING = 4 << 20;
    private static final WriteBufferWaterMark CONGESTION_LIMITS = new WriteBufferWaterMark(24 << 20, 32 << 20);
    private static final long RECONNECT_DELAY_NANOS = MILLISECONDS.toNanos(100);
    private static final int CONNECT_TIMEOUT_MILLIS = 1500;
    /** Without it, TCP's retransmission backoff would keep a link silent long after a partition heals. */
    private static final int UNACKNOWLEDGED_TIMEOUT_MILLIS = 3000;

    private final PeerNetwork network;
    private final SystemEventLoop loop;
    private final int peerId;
    private final int lane;
    private final FrameBuffers buffers;
    private @Nullable ByteWriter pending;
    private @Nullable Channel channel;
    private boolean isConnecting;

    PeerLink(PeerNetwork network, SystemEventLoop loop, FrameBuffers buffers, int peerId, int lane) {
        this.buffers = buffers;
        this.network = network;
        this.loop = loop;
        this.peerId = peerId;
        this.lane = lane;
    }

    void send(Address sender, Address destination, Message message) {
        if (channel == null ? pending != null && pending.size() > MAX_BYTES_WHILE_CONNECTING : !channel.isWritable()) {
            network.metrics().droppedMessages().increment();
            return;
        }
        if (pending == null) {
            pending = buffers.acquireBuffer();
            loop.scheduleSocketFlush(this::flush);
        }
        PeerProtocol.writeMessage(pending, sender, destination, message);
        if (pending.size() >= FLUSH_THRESHOLD_BYTES) {
            flush();
        }
    }

    private void flush() {
        if (pending == null || isConnecting) {
            return;
        }
        if (channel == null) {
            isConnecting = true;
            loop.runBlocking(() -> network.resolvePeer(peerId), this::connect, _ -> onDisconnected());
            return;
        }
        network.metrics().sentFrames().increment();
        network.metrics().sentBytes().increment(pending.size());
        ByteBuf frame = PeerProtocol.createFrame(channel.alloc(), pending.array(), pending.size());
        clearPending();
        Sockets.send(channel, frame);
    }

    private void connect(InetSocketAddress address) {
        Channel dialed = Sockets.createChannel();
        dialed.config().setWriteBufferWaterMark(CONGESTION_LIMITS).setConnectTimeoutMillis(CONNECT_TIMEOUT_MILLIS);
        dialed.config().setOption(EpollChannelOption.TCP_USER_TIMEOUT, UNACKNOWLEDGED_TIMEOUT_MILLIS);
        Cancellable timeout = loop.schedule(PeerProtocol.HANDSHAKE_TIMEOUT_NANOS, () -> Sockets.close(dialed));
        dialed.pipeline().addLast(new PeerDialer(network, peerId, lane, () -> {
            timeout.cancel();
            channel = dialed;
            isConnecting = false;
            flush();
        }));
        loop.io().register(dialed).addListener(_ -> {
            dialed.closeFuture().addListener(_ -> {
                timeout.cancel();
                onDisconnected();
            });
            dialed.connect(address).addListener(ChannelFutureListener.CLOSE_ON_FAILURE);
        });
    }

    private void onDisconnected() {
        channel = null;
        isConnecting = true;
        clearPending();
        loop.schedule(RECONNECT_DELAY_NANOS, () -> {
            isConnecting = false;
            flush();
        });
    }

    private void clearPending() {
        if (pending != null) {
            buffers.releaseBuffer(pending);
            pending = null;
        }
    }
}
