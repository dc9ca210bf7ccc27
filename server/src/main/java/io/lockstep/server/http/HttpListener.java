package io.lockstep.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.lockstep.runtime.system.transport.Sockets;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.Future;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.URISyntaxException;
import java.util.LinkedHashSet;
import java.util.Objects;
import java.util.SequencedSet;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Answers one HTTP request per connection. At the connection limit, a new connection replaces the oldest that waits for
 * its client, so idle clients cannot block a health check.
 */
final class HttpListener implements AutoCloseable {
    /** Bounds the file descriptors and the memory that unauthenticated clients can take. */
    static final int MAX_CONNECTION_COUNT = 64;

    private static final Logger LOG = LoggerFactory.getLogger(HttpListener.class);
    private static final long CONNECTION_TIMEOUT_SECONDS = 60;
    private static final int MAX_REQUEST_LINE_BYTES = 8 << 10;
    /** Browsers send the cookies of every port of a host. */
    private static final int MAX_HEADER_BYTES = 64 << 10;

    /** @param isConfidential whether a password can travel over the connection without being exposed */
    record Request(String path, @Nullable String authorization, boolean isConfidential) {}

    record Response(int status, String contentType, String body) {
        static Response ofText(int status, String body) {
            return new Response(status, "text/plain", body);
        }
    }

    interface Handler {
        /** Runs on a thread of its own, and may block. */
        Response handleRequest(Request request) throws IOException;
    }

    /** One thread, which owns the two fields that count connections. */
    private final EventLoopGroup loop =
            new MultiThreadIoEventLoopGroup(1, new DefaultThreadFactory("http", true), NioIoHandler.newFactory());

    private final SequencedSet<Channel> replaceableChannels = new LinkedHashSet<>();
    private final @Nullable SSLContext tls;
    private final Handler handler;
    private int runningHandlerCount;

    HttpListener(@Nullable SSLContext tls, Handler handler) {
        this.tls = tls;
        this.handler = handler;
    }

    /** Returns the bound address. */
    InetSocketAddress listen(InetSocketAddress address) throws IOException {
        ChannelFuture bound = new ServerBootstrap()
                .group(loop)
                .channel(NioServerSocketChannel.class)
                .childOption(ChannelOption.ALLOW_HALF_CLOSURE, true)
                .childHandler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        acceptChannel(channel);
                    }
                })
                .bind(address)
                .awaitUninterruptibly();
        if (!bound.isSuccess()) {
            throw new IOException(
                    "cannot listen on " + address + ": " + bound.cause().getMessage(), bound.cause());
        }
        return (InetSocketAddress) bound.channel().localAddress();
    }

    @Override
    public void close() {
        loop.shutdownGracefully(0, 0, SECONDS).syncUninterruptibly();
    }

    private void acceptChannel(Channel channel) {
        if (tls != null) {
            SSLEngine engine = tls.createSSLEngine();
            engine.setUseClientMode(false);
            channel.pipeline().addLast(new SslHandler(engine));
        }
        channel.pipeline()
                .addLast(
                        new HttpServerCodec(MAX_REQUEST_LINE_BYTES, MAX_HEADER_BYTES, MAX_REQUEST_LINE_BYTES),
                        new RequestReader());
        Future<?> timeout = loop.schedule(() -> closeSocket(channel), CONNECTION_TIMEOUT_SECONDS, SECONDS);
        replaceableChannels.add(channel);
        channel.closeFuture().addListener(_ -> {
            timeout.cancel(false);
            replaceableChannels.remove(channel);
        });
        if (replaceableChannels.size() + runningHandlerCount > MAX_CONNECTION_COUNT) {
            closeSocket(replaceableChannels.removeFirst());
        }
    }

    /** Bypasses TLS, which would keep the socket open until the client accepts its closing message. */
    private static void closeSocket(Channel channel) {
        ChannelHandlerContext first = channel.pipeline().firstContext();
        if (first != null) {
            var _ = first.close();
        }
    }

    private Response computeResponse(HttpRequest request, boolean isConfidential) {
        try {
            String path = Objects.toString(new URI(request.uri()).getPath(), "");
            return request.decoderResult().isFailure()
                    ? Response.ofText(400, "malformed or oversized request\n")
                    : handler.handleRequest(
                            new Request(path, request.headers().get(HttpHeaderNames.AUTHORIZATION), isConfidential));
        } catch (URISyntaxException e) {
            return Response.ofText(400, "malformed path: " + e.getReason() + "\n");
        } catch (IOException | RuntimeException e) {
            LOG.warn("Cannot answer an HTTP request", e);
            return Response.ofText(500, "internal error\n");
        }
    }

    private void sendResponse(Channel channel, Response response) {
        if (!channel.isOpen()) {
            return;
        }
        replaceableChannels.add(channel);
        FullHttpResponse message = new DefaultFullHttpResponse(
                HttpVersion.HTTP_1_1,
                HttpResponseStatus.valueOf(response.status()),
                Unpooled.wrappedBuffer(response.body().getBytes(UTF_8)));
        message.headers()
                .set(HttpHeaderNames.CONTENT_TYPE, response.contentType() + "; charset=utf-8")
                .set(HttpHeaderNames.CONTENT_LENGTH, message.content().readableBytes())
                .set(HttpHeaderNames.CONTENT_SECURITY_POLICY, "default-src 'self'; frame-ancestors 'none'")
                .set(HttpHeaderNames.CACHE_CONTROL, HttpHeaderValues.NO_STORE)
                .set(HttpHeaderNames.CONNECTION, HttpHeaderValues.CLOSE);
        channel.writeAndFlush(message).addListener(ChannelFutureListener.CLOSE);
    }

    /** Handles the first request of a connection, and discards all further input. */
    private final class RequestReader extends SimpleChannelInboundHandler<Object> {
        private boolean hasRequest;

        @Override
        protected void channelRead0(ChannelHandlerContext context, Object message) {
            Channel channel = context.channel();
            if (hasRequest || !(message instanceof HttpRequest request) || !replaceableChannels.remove(channel)) {
                return;
            }
            hasRequest = true;
            runningHandlerCount++;
            boolean isConfidential = tls != null || Sockets.isLoopback(channel);
            Thread.startVirtualThread(() -> {
                Response response = computeResponse(request, isConfidential);
                loop.execute(() -> {
                    runningHandlerCount--;
                    sendResponse(channel, response);
                });
            });
        }

        /** A client may close its output after the request, and still read the response. */
        @Override
        public void userEventTriggered(ChannelHandlerContext context, Object event) {
            if (event instanceof ChannelInputShutdownEvent && !hasRequest) {
                closeSocket(context.channel());
            }
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            closeSocket(context.channel());
        }
    }
}
