package io.lockstep.runtime.system.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.DefaultMaxMessagesRecvByteBufAllocator;
import io.netty.channel.SimpleChannelInboundHandler;

/** Makes all client channels of a thread read into one buffer. Its content is valid only until the next read. */
final class SharedReadBuffer extends DefaultMaxMessagesRecvByteBufAllocator {
    private static final int CAPACITY_BYTES = 64 << 10;
    private static final int MAX_READS_PER_EVENT = 16;
    private static final ThreadLocal<ByteBuf> BUFFERS =
            ThreadLocal.withInitial(() -> Unpooled.directBuffer(CAPACITY_BYTES, CAPACITY_BYTES));

    static final SharedReadBuffer INSTANCE = new SharedReadBuffer();

    private SharedReadBuffer() {
        super(MAX_READS_PER_EVENT);
    }

    @Override
    public ExtendedHandle newHandle() {
        return new MaxMessageHandle() {
            @Override
            public ByteBuf allocate(ByteBufAllocator allocator) {
                return BUFFERS.get().clear().retain();
            }

            @Override
            public int guess() {
                return CAPACITY_BYTES;
            }
        };
    }

    /** Precedes a handler that keeps its input between reads. */
    static final class CopyingHandler extends SimpleChannelInboundHandler<ByteBuf> {
        @Override
        protected void channelRead0(ChannelHandlerContext context, ByteBuf shared) {
            context.fireChannelRead(
                    context.alloc().ioBuffer(shared.readableBytes()).writeBytes(shared));
        }
    }
}
