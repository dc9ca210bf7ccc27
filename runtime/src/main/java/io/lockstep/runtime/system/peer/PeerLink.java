package io.lockstep.runtime.system.peer;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.lockstep.runtime.Address;
import io.lockstep.runtime.BulkMessage;
import io.lockstep.runtime.Cancellable;
import io.lockstep.runtime.Endpoint;
import io.lockstep.runtime.Message;
import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.runtime.system.transport.SocketWriter;
import io.lockstep.runtime.system.transport.Sockets;
import io.lockstep.runtime.system.transport.SystemEventLoop;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.handler.ssl.SslHandler;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Batches the messages of one event loop to one lane of one peer, and connects on demand. It shares its connection with
 * the link in the opposite direction, so that frames carry TCP's acknowledgements, which halves the packets.
 */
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
    /** The next frame, which starts with room for its length. */
    private @Nullable ByteWriter pending;

    private @Nullable SocketWriter socket;
    private Runnable sendListener = () -> {};
    /** The advertised address of the process at the other end of {@link #socket}. */
    private @Nullable String connectedAddress;

    /** Includes the delay after a failure. */
    private boolean isDialing;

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
            pending.writeInt(0);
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

    /**
     * Takes a connection on which the peer has started to send. If both sides have dialed, the connection of the lower
     * node id wins, unless it comes from a second process with that id.
     */
    void offerChannel(Channel accepted, String dialerAddress) {
        boolean hasPeerPriority = peerId < network.settings().nodeId();
        if (socket == null
                ? hasPeerPriority || !isDialing
                : hasPeerPriority && dialerAddress.equals(connectedAddress)) {
            configureChannel(accepted);
            useChannel(accepted, dialerAddress);
        }
    }

    private boolean isCongested() {
        return socket == null
                ? backlog.getSizeBytes() + (pending == null ? 0 : pending.size()) > MAX_BYTES_WHILE_CONNECTING
                : !socket.isWritable() || backlog.getSizeBytes() > MAX_BACKLOG_BYTES;
    }

    /** Queues the last of {@code messages} with its attachments, after a frame of the earlier ones. */
    private void moveToBacklog(ByteWriter messages, int lastOffset, boolean isDroppable) {
        if (backlog.getSizeBytes() > CONGESTION_LIMITS.high()) {
            network.metrics().droppedMessages().increment();
            messages.setSize(lastOffset);
        } else {
            backlog.addFrame(copyFrame(messages, Integer.BYTES, lastOffset));
            for (byte[] attachment : attachments) {
                network.metrics().sentBytes().increment(attachment.length);
                backlog.addAttachment(attachment, isDroppable);
            }
            backlog.addFrame(copyFrame(messages, lastOffset, messages.size()));
            clearPending();
        }
        attachments.clear();
    }

    private void flush() {
        if (pending == null && backlog.getSizeBytes() == 0) {
            return;
        }
        SocketWriter connected = socket;
        if (connected == null) {
            startDialing();
            return;
        }
        sendListener.run();
        if (pending != null && backlog.getSizeBytes() == 0) {
            countFrame(pending.size() - Integer.BYTES);
            pending.setInt(0, pending.size() - Integer.BYTES);
            connected.write(pending.array(), 0, pending.size());
        } else {
            if (pending != null) {
                backlog.addFrame(copyFrame(pending, Integer.BYTES, pending.size()));
            }
            backlog.drainTo(connected);
        }
        clearPending();
    }

    private ByteBuf copyFrame(ByteWriter messages, int fromOffset, int toOffset) {
        countFrame(toOffset - fromOffset);
        return PeerProtocol.createFrame(ByteBufAllocator.DEFAULT, messages.array(), fromOffset, toOffset - fromOffset);
    }

    private void countFrame(int length) {
        network.metrics().sentFrames().increment();
        network.metrics().sentBytes().increment(length);
    }

    private void startDialing() {
        if (!isDialing) {
            isDialing = true;
            String peerAddress = network.findPeerAddress(peerId);
            if (peerAddress == null) {
                delayDialing();
            } else {
                var _ = network.getResolver()
                        .resolveAddress(peerAddress)
                        .whenComplete((resolved, failure) -> loop.execute(
                                failure == null ? () -> connect(resolved, peerAddress) : this::delayDialing));
            }
        }
    }

    private void connect(InetSocketAddress resolved, String peerAddress) {
        Channel dialed = Sockets.createChannel();
        configureChannel(dialed);
        Cancellable timeout = loop.schedule(PeerProtocol.HANDSHAKE_TIMEOUT_NANOS, () -> Sockets.close(dialed));
        ChannelFutureListener onFailed = _ -> {
            timeout.cancel();
            delayDialing();
        };
        dialed.pipeline().addLast(new PeerDialer(network, peerId, peerAddress, lane, () -> {
            timeout.cancel();
            dialed.closeFuture().removeListener(onFailed);
            isDialing = false;
            if (socket == null) {
                useChannel(dialed, peerAddress);
            } else {
                Sockets.close(dialed);
            }
        }));
        loop.io().register(dialed).addListener(_ -> {
            dialed.closeFuture().addListener(onFailed);
            dialed.connect(resolved)
                    .addListener(connected -> network.getStopDetector().onConnectFinished(peerId, connected.cause()))
                    .addListener(ChannelFutureListener.CLOSE_ON_FAILURE);
        });
    }

    private static void configureChannel(Channel channel) {
        channel.config().setWriteBufferWaterMark(CONGESTION_LIMITS).setConnectTimeoutMillis(CONNECT_TIMEOUT_MILLIS);
        channel.config().setOption(EpollChannelOption.TCP_USER_TIMEOUT, UNACKNOWLEDGED_TIMEOUT_MILLIS);
    }

    private void useChannel(Channel channel, String peerAddress) {
        SocketWriter writer = new SocketWriter(channel);
        if (channel.pipeline().get(SslHandler.class) != null) {
            writer.markEncrypted();
        }
        socket = writer;
        sendListener = channel.pipeline().get(PeerReceiver.class)::onFrameSent;
        connectedAddress = peerAddress;
        channel.closeFuture().addListener(_ -> {
            if (writer.equals(socket)) {
                onDisconnected();
            }
        });
        flush();
    }

    private void onDisconnected() {
        socket = null;
        dropUnsentMessages();
        if (!isDialing) {
            delayDialing();
        }
    }

    private void delayDialing() {
        isDialing = true;
        if (socket == null) {
            dropUnsentMessages();
        }
        loop.schedule(RECONNECT_DELAY_NANOS, () -> {
            isDialing = false;
            flush();
        });
    }

    private void dropUnsentMessages() {
        clearPending();
        backlog.clear();
    }

    private void clearPending() {
        if (pending != null) {
            buffers.releaseBuffer(pending);
            pending = null;
        }
    }
}
