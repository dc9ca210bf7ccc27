package io.lockstep.runtime.system.transport;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelOption;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.function.ObjIntConsumer;

/** Creates TCP channels on epoll where it is available, and on NIO elsewhere. */
public final class Sockets {
    /** Below the 30 s after which neighbour caches, and some tunnels and firewalls, forget an idle peer. */
    private static final int KEEPALIVE_IDLE_SECONDS = 20;

    private static final int KEEPALIVE_INTERVAL_SECONDS = 5;

    private Sockets() {}

    static IoHandlerFactory createIoHandlerFactory() {
        return Epoll.isAvailable() ? EpollIoHandler.newFactory() : NioIoHandler.newFactory();
    }

    public static Channel createChannel() {
        return configure(Epoll.isAvailable() ? new EpollSocketChannel() : new NioSocketChannel());
    }

    /**
     * Returns the bound address.
     *
     * @param acceptor must register each accepted channel; it also gets the number of open ones
     */
    public static InetSocketAddress listen(
            SystemEventLoop loop, InetSocketAddress address, int maxOpenCount, ObjIntConsumer<Channel> acceptor)
            throws IOException {
        Channel server = Epoll.isAvailable() ? new EpollServerSocketChannel() : new NioServerSocketChannel();
        server.config().setOption(ChannelOption.SO_REUSEADDR, true);
        server.pipeline()
                .addLast(new SocketAcceptor(
                        server,
                        loop,
                        maxOpenCount,
                        (channel, openCount) -> acceptor.accept(configure(channel), openCount)));
        loop.io().register(server).syncUninterruptibly();
        ChannelFuture bound = server.bind(address).awaitUninterruptibly();
        if (!bound.isSuccess()) {
            throw new IOException(
                    "cannot listen on " + address + ": " + bound.cause().getMessage(), bound.cause());
        }
        return (InetSocketAddress) server.localAddress();
    }

    public static boolean isLoopback(Channel channel) {
        return channel.remoteAddress() instanceof InetSocketAddress remote
                && remote.getAddress().isLoopbackAddress();
    }

    public static void send(Channel channel, ByteBuf bytes) {
        var _ = channel.writeAndFlush(bytes, channel.voidPromise());
    }

    public static void close(Channel channel) {
        var _ = channel.close();
    }

    private static Channel configure(Channel channel) {
        channel.config().setOption(ChannelOption.TCP_NODELAY, true);
        channel.config().setOption(ChannelOption.SO_KEEPALIVE, true);
        channel.config().setOption(EpollChannelOption.TCP_KEEPIDLE, KEEPALIVE_IDLE_SECONDS);
        channel.config().setOption(EpollChannelOption.TCP_KEEPINTVL, KEEPALIVE_INTERVAL_SECONDS);
        return channel;
    }
}
