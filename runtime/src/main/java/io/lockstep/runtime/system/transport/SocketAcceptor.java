package io.lockstep.runtime.system.transport;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.lockstep.runtime.EventLoop;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.util.function.ObjIntConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Handles a listening socket. At its limit, and for a while after a failure, connections wait in the kernel's backlog. */
final class SocketAcceptor extends ChannelInboundHandlerAdapter {
    private static final Logger LOG = LoggerFactory.getLogger(SocketAcceptor.class);
    private static final long BACKOFF_NANOS = SECONDS.toNanos(1);

    private final Channel server;
    private final EventLoop loop;
    private final int maxOpenCount;
    private final ObjIntConsumer<Channel> onAccepted;
    private int openCount;
    private boolean isBackingOff;

    SocketAcceptor(Channel server, EventLoop loop, int maxOpenCount, ObjIntConsumer<Channel> onAccepted) {
        this.server = server;
        this.loop = loop;
        this.maxOpenCount = maxOpenCount;
        this.onAccepted = onAccepted;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object accepted) {
        Channel channel = (Channel) accepted;
        changeOpenCount(1);
        onAccepted.accept(channel, openCount);
        channel.closeFuture().addListener(_ -> loop.execute(() -> changeOpenCount(-1)));
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        if (!isBackingOff) {
            LOG.warn("Cannot accept a connection on {}: {}", server.localAddress(), cause.toString());
            setBackingOff(true);
            loop.schedule(BACKOFF_NANOS, () -> setBackingOff(false));
        }
    }

    private void changeOpenCount(int difference) {
        openCount += difference;
        updateAccepting();
    }

    private void setBackingOff(boolean value) {
        isBackingOff = value;
        updateAccepting();
    }

    private void updateAccepting() {
        server.config().setAutoRead(openCount < maxOpenCount && !isBackingOff);
    }
}
