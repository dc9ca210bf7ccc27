package io.lockstep.runtime.system.peer;

import io.lockstep.runtime.memory.LargeArrays;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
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
    private @Nullable Channel writingChannel;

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
    void drainTo(Channel channel) {
        if (writingChannel == null) {
            writingChannel = channel;
            writeSlice(channel);
        }
    }

    void clear() {
        writingChannel = null;
        while (!items.isEmpty()) {
            removeFirstItem();
        }
        sizeBytes = 0;
    }

    private void addItem(Item item) {
        items.add(item);
        sizeBytes += item.bytes().readableBytes();
    }

    private void writeSlice(Channel channel) {
        if (!channel.equals(writingChannel)) {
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
            lastWrite = channel.write(slice).addListener(ChannelFutureListener.CLOSE_ON_FAILURE);
        }
        if (lastWrite == null) {
            writingChannel = null;
        } else {
            lastWrite.addListener(_ -> loop.execute(() -> writeSlice(channel)));
            channel.flush();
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
