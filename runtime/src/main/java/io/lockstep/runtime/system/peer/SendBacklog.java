package io.lockstep.runtime.system.peer;

import io.lockstep.runtime.memory.LargeArrays;
import io.lockstep.runtime.system.transport.SocketWriter;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import java.util.ArrayDeque;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * The attachments that a {@link PeerLink} is sending, and the frames that follow them. It writes one slice at a time,
 * so the socket never holds a copy of a whole attachment and the event loop does other work in between.
 */
final class SendBacklog {
    private static final int SLICE_BYTES = 256 << 10;

    /** {@code bytes} wraps {@code attachment}, if there is one. */
    private record Item(ByteBuf bytes, byte @Nullable [] attachment) {}

    private final Executor loop;
    private final LargeArrays largeArrays;
    private final ArrayDeque<Item> items = new ArrayDeque<>();
    private long sizeBytes;
    private @Nullable SocketWriter activeSocket;

    SendBacklog(Executor loop, LargeArrays largeArrays) {
        this.loop = loop;
        this.largeArrays = largeArrays;
    }

    long getSizeBytes() {
        return sizeBytes;
    }

    void addFrame(ByteBuf frame) {
        addItem(new Item(frame, null));
    }

    void addAttachment(byte[] attachment, boolean isDroppable) {
        largeArrays.retain(attachment);
        addFrame(PeerProtocol.createAttachmentHeader(attachment.length, isDroppable));
        addItem(new Item(Unpooled.wrappedBuffer(attachment), attachment));
    }

    /** Starts writing, unless it has started. */
    void drainTo(SocketWriter socket) {
        if (activeSocket == null) {
            activeSocket = socket;
            writeSlice(socket);
        }
    }

    void clear() {
        activeSocket = null;
        while (!items.isEmpty()) {
            removeFirstItem();
        }
        sizeBytes = 0;
    }

    private void addItem(Item item) {
        items.add(item);
        sizeBytes += item.bytes().readableBytes();
    }

    private void writeSlice(SocketWriter socket) {
        if (!socket.equals(activeSocket)) {
            return;
        }
        ChannelFuture lastWrite = null;
        for (int remainingBytes = SLICE_BYTES; remainingBytes > 0 && !items.isEmpty(); ) {
            ByteBuf bytes = items.element().bytes();
            int byteCount = Math.min(remainingBytes, bytes.readableBytes());
            ByteBuf slice = bytes.readRetainedSlice(byteCount);
            remainingBytes -= byteCount;
            sizeBytes -= byteCount;
            if (!bytes.isReadable()) {
                removeFirstItem();
            }
            lastWrite = socket.enqueue(slice).addListener(ChannelFutureListener.CLOSE_ON_FAILURE);
        }
        if (lastWrite == null) {
            activeSocket = null;
        } else {
            lastWrite.addListener(_ -> loop.execute(() -> writeSlice(socket)));
            socket.channel().flush();
        }
    }

    private void removeFirstItem() {
        Item item = items.remove();
        item.bytes().release();
        if (item.attachment() != null) {
            largeArrays.release(item.attachment());
        }
    }
}
