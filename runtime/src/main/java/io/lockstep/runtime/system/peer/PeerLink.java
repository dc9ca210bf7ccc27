package io.lockstep.runtime.system.peer;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.lockstep.runtime.Address;
import io.lockstep.runtime.BulkMessage;
import io.lockstep.runtime.Cancellable;
import io.lockstep.runtime.Endpoint;
import io.lockstep.runtime.Message;
import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.runtime.system.transport.Sockets;
import io.lockstep.runtime.system.transport.SystemEventLoop;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.epoll.EpollChannelOption;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Batches the messages of one event loop to one lane of one peer, and connects on demand. */
final class PeerLink {
    private static final int FLUSH_THRESHOLD_BYTES = 256 << 10;
    private static final int MAX_BYTES_WHILE_CONNECTING = 4 << 20;
    private static final WriteBufferWaterMark CONGESTION_LIMITS = new WriteBufferWaterMark(24 << 20, 32 << 20);
    /** Small messages, such as heartbeats, are still accepted behind one of the largest size. */
    private static final long MAX_BACKLOG_BYTES = Endpoint.MAX_MESSAGE_BYTES;

    private static final long RECONNECT_DELAY_NANOS = MILLISECONDS.toNanos(100);
    private static final int CONNECT_TIMEOUT_MILLIS = 1500;
    /** Without it, TCP's retransmission backoff would keep a link silent long after a partition heals. */
    private static final int UNACKNOWLEDGED_TIMEOUT_MILLIS = 3000;

    private final PeerNetwork network;
    private final SystemEventLoop loop;
    private final int peerId;
    private final int lane;
    private final FrameBuffers buffers = FrameBuffers.getCurrent();
    private final SendBacklog backlog;
    private final List<byte[]> attachments = new ArrayList<>();
    private @Nullable ByteWriter pending;
    private @Nullable Channel channel;
    private boolean isConnecting;

    PeerLink(PeerNetwork network, SystemEventLoop loop, int peerId, int lane) {
        this.network = network;
        this.loop = loop;
        this.peerId = peerId;
        this.lane = lane;
        this.backlog = new SendBacklog(loop, network.largeArrays());
    }

    void send(Address sender, Address destination, Message message) {
        if (isCongested()) {
            network.metrics().droppedMessages().increment();
            return;
        }
        if (pending == null) {
            pending = buffers.acquireBuffer();
            pending.setAttachments(attachments);
            loop.scheduleSocketFlush(this::flush);
        }
        int messageOffset = pending.size();
        attachments.clear();
        PeerProtocol.writeMessage(pending, sender, destination, message);
        if (!attachments.isEmpty()) {
            moveToBacklog(pending, messageOffset, message instanceof BulkMessage);
        } else if (pending.size() >= FLUSH_THRESHOLD_BYTES) {
            flush();
        }
    }

    private boolean isCongested() {
        return channel == null
                ? backlog.getSizeBytes() + (pending == null ? 0 : pending.size()) > MAX_BYTES_WHILE_CONNECTING
                : !channel.isWritable() || backlog.getSizeBytes() > MAX_BACKLOG_BYTES;
    }

    /** Queues the last of {@code messages} with its attachments, after a frame of the earlier ones. */
    private void moveToBacklog(ByteWriter messages, int lastOffset, boolean isDroppable) {
        if (backlog.getSizeBytes() > CONGESTION_LIMITS.high()) {
            network.metrics().droppedMessages().increment();
            messages.setSize(lastOffset);
        } else {
            backlog.addFrame(createFrame(messages.array(), lastOffset));
            for (byte[] attachment : attachments) {
                network.metrics().sentBytes().increment(attachment.length);
                backlog.addAttachment(attachment, isDroppable);
            }
            byte[] lastMessage = Arrays.copyOfRange(messages.array(), lastOffset, messages.size());
            backlog.addFrame(createFrame(lastMessage, lastMessage.length));
            clearPending();
        }
        attachments.clear();
    }

    private void flush() {
        if (isConnecting || (pending == null && backlog.getSizeBytes() == 0)) {
            return;
        }
        Channel connected = channel;
        if (connected == null) {
            isConnecting = true;
            loop.runBlocking(() -> network.resolvePeer(peerId), this::connect, _ -> onDisconnected());
            return;
        }
        if (pending != null) {
            ByteBuf frame = createFrame(pending.array(), pending.size());
            clearPending();
            if (backlog.getSizeBytes() == 0) {
                Sockets.send(connected, frame);
                return;
            }
            backlog.addFrame(frame);
        }
        backlog.drainTo(connected);
    }

    private ByteBuf createFrame(byte[] content, int length) {
        network.metrics().sentFrames().increment();
        network.metrics().sentBytes().increment(length);
        return PeerProtocol.createFrame(channel == null ? ByteBufAllocator.DEFAULT : channel.alloc(), content, length);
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
        backlog.clear();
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
