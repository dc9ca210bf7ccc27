package io.lockstep.runtime.system.peer;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.lockstep.runtime.Address;
import io.lockstep.runtime.Message;
import io.lockstep.runtime.codec.ByteReader;
import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.runtime.codec.UnknownTypeException;
import io.lockstep.runtime.memory.MemoryPool;
import io.lockstep.runtime.system.transport.Sockets;
import io.netty.buffer.ByteBuf;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.handler.codec.ByteToMessageDecoder;
import java.util.ArrayDeque;
import java.util.List;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** Decodes the frames and attachments of an authenticated peer and delivers their messages. */
final class PeerReceiver extends ByteToMessageDecoder {
    private static final int MIN_DROPPED_BYTES = 2 << 20;

    /**
     * After it has sent data, Linux delays acknowledgements by up to 40 ms to combine them with more. A peer would stall
     * once its small frames fill the congestion window, which BBR lets fall to this many packets.
     */
    private static final int MAX_UNACKNOWLEDGED_FRAMES = 4;

    // Acknowledgements alternate with batches. A buffer that shrank to the former would need several reads per batch.
    private static final int MIN_READ_BYTES = 16 << 10;
    private static final int MAX_READ_BYTES = 64 << 10;

    /** A peer that pauses within a message must not keep the node's memory for large arrays. */
    private static final long STALL_TIMEOUT_NANOS = SECONDS.toNanos(3);

    private static final long MIN_SLOW_TRANSFER_NANOS = MILLISECONDS.toNanos(200);

    private final PeerNetwork network;
    private final int peerId;
    private final FrameBuffers buffers = FrameBuffers.getCurrent();

    /** Those of the next frame. The last one lacks {@link #missingByteCount} bytes. */
    private final ArrayDeque<byte[]> attachments = new ArrayDeque<>();

    private @Nullable BiConsumer<Address, Address> firstMessageListener;
    private long frameCountSinceSend;
    private int missingByteCount;
    private long attachmentReadCount;
    private long attachmentStartNanos;
    private boolean isDroppingMessage;
    private boolean hasSkippedMessage;
    private boolean isStallCheckScheduled;

    PeerReceiver(PeerNetwork network, int peerId) {
        this.network = network;
        this.peerId = peerId;
    }

    /** {@code listener} gets the sender and the destination of the first message, before that is delivered. */
    void setFirstMessageListener(BiConsumer<Address, Address> listener) {
        firstMessageListener = listener;
    }

    /** Signals that a frame in the other direction has carried TCP's acknowledgement. */
    void onFrameSent() {
        frameCountSinceSend = 0;
    }

    @Override
    public void handlerAdded(ChannelHandlerContext context) {
        context.channel()
                .config()
                .setRecvByteBufAllocator(
                        new AdaptiveRecvByteBufAllocator(MIN_READ_BYTES, MIN_READ_BYTES, MAX_READ_BYTES));
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output) {
        if (!context.channel().isOpen()) {
            input.skipBytes(input.readableBytes());
        } else if (missingByteCount > 0) {
            continueAttachment(input);
        } else if (input.readableBytes() >= Integer.BYTES) {
            int length = input.getInt(input.readerIndex());
            checkArgument(Math.abs((long) length) <= PeerProtocol.MAX_FRAME_BYTES, "a frame has the length %s", length);
            if (length < 0 && input.readableBytes() >= PeerProtocol.ATTACHMENT_HEADER_BYTES) {
                startAttachment(-length, input.skipBytes(Integer.BYTES).readBoolean());
                scheduleStallCheck(context);
            } else if (length >= 0 && input.readableBytes() >= Integer.BYTES + length) {
                if (++frameCountSinceSend % MAX_UNACKNOWLEDGED_FRAMES == 0) {
                    context.channel().config().setOption(EpollChannelOption.TCP_QUICKACK, true);
                }
                ByteWriter frame = buffers.acquireBuffer();
                input.skipBytes(Integer.BYTES).readBytes(frame.reserve(length), 0, length);
                finishFrame(new ByteReader(frame.array(), 0, length));
                buffers.releaseBuffer(frame);
            }
        }
    }

    private void startAttachment(int length, boolean isDroppable) {
        MemoryPool pool = network.largeArrays().getPool();
        long ownBytes =
                attachments.stream().mapToLong(attachment -> attachment.length).sum();
        if (length >= MIN_DROPPED_BYTES) {
            // Any message may be lost, but one that is not marked as droppable costs its sender a timeout or its
            // result.
            isDroppingMessage |= isDroppable
                    ? pool.getReservedBytes() - ownBytes >= pool.getCapacityBytes()
                            || (ownBytes == 0 && pool.wouldOvercommitParent(length))
                    : ownBytes == 0 && pool.wouldExceedHardLimit(length);
        }
        missingByteCount = length;
        attachmentStartNanos = System.nanoTime();
        if (!isDroppingMessage) {
            attachments.add(new byte[length]);
            network.largeArrays().retain(attachments.getLast());
        }
    }

    private void continueAttachment(ByteBuf input) {
        int byteCount = Math.min(missingByteCount, input.readableBytes());
        if (isDroppingMessage) {
            input.skipBytes(byteCount);
        } else {
            input.readBytes(attachments.getLast(), attachments.getLast().length - missingByteCount, byteCount);
        }
        missingByteCount -= byteCount;
        attachmentReadCount++;
        if (System.nanoTime() - attachmentStartNanos > MIN_SLOW_TRANSFER_NANOS) {
            network.getPeerHealth().recordSlowTransfer(peerId);
        }
    }

    private void finishFrame(ByteReader frame) {
        if (isDroppingMessage) {
            isDroppingMessage = false;
            network.metrics().droppedMessages().increment();
        } else {
            deliverMessages(frame);
        }
        releaseAttachments();
    }

    private void deliverMessages(ByteReader input) {
        if (!attachments.isEmpty()) {
            input.setAttachments(attachments);
        }
        while (input.hasRemaining()) {
            Address destination = new Address(network.settings().nodeId(), input.readVarInt(), input.readVarLong());
            Address sender = new Address(peerId, input.readVarInt(), input.readVarLong());
            if (firstMessageListener != null) {
                firstMessageListener.accept(sender, destination);
                firstMessageListener = null;
            }
            Message message = readKnownMessage(input);
            if (message != null) {
                network.deliver(sender, destination, message);
            }
        }
    }

    /** Skips a message that only another release understands, which is then lost as any message may be. */
    private @Nullable Message readKnownMessage(ByteReader input) {
        try {
            return PeerProtocol.MESSAGE_CODEC.read(input);
        } catch (UnknownTypeException e) {
            if (!hasSkippedMessage) {
                hasSkippedMessage = true;
                LoggerFactory.getLogger(PeerReceiver.class)
                        .warn("Skipping a message of node {}: {}", peerId, e.getMessage());
            }
            network.metrics().droppedMessages().increment();
            return null;
        }
    }

    private void releaseAttachments() {
        while (!attachments.isEmpty()) {
            network.largeArrays().release(attachments.remove());
        }
    }

    private void scheduleStallCheck(ChannelHandlerContext context) {
        if (isStallCheckScheduled || attachments.isEmpty()) {
            return;
        }
        isStallCheckScheduled = true;
        long previousReadCount = attachmentReadCount;
        Runnable check = () -> {
            isStallCheckScheduled = false;
            if (attachmentReadCount == previousReadCount) {
                Sockets.close(context.channel());
            } else {
                scheduleStallCheck(context);
            }
        };
        var _ = context.executor().schedule(check, STALL_TIMEOUT_NANOS, NANOSECONDS);
    }

    @Override
    protected void handlerRemoved0(ChannelHandlerContext context) {
        releaseAttachments();
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        network.rejectConnection(context.channel(), cause);
    }
}
