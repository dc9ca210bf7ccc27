package io.lockstep.bench.wire;

import com.google.common.base.Throwables;
import com.google.common.net.HostAndPort;
import io.lockstep.client.ConnectionOptions;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import io.netty.handler.ssl.util.InsecureTrustManagerFactory;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Queue;

/** Encrypts and decrypts the bytes of one client connection. The handshake proceeds as they are exchanged. */
final class TlsCodec {
    /** A decrypted record can exceed the bytes that completed it by this much. */
    static final int MAX_RECORD_BYTES = 16 << 10;

    private final EmbeddedChannel pipeline;

    TlsCodec(ConnectionOptions options, HostAndPort host) throws IOException {
        SslContextBuilder context = SslContextBuilder.forClient()
                .sslProvider(SslProvider.JDK)
                .endpointIdentificationAlgorithm(options.getSslMode().equals("verify-full") ? "HTTPS" : null);
        Path roots = options.findRootCertificates();
        if (!options.getSslMode().startsWith("verify")) {
            context.trustManager(InsecureTrustManagerFactory.INSTANCE);
        } else if (roots != null) {
            if (!Files.isReadable(roots)) {
                throw new IOException("cannot read the root certificate file " + roots);
            }
            context.trustManager(roots.toFile());
        }
        pipeline = new EmbeddedChannel(
                context.build().newHandler(ByteBufAllocator.DEFAULT, host.getHost(), host.getPort()));
    }

    /** Consumes {@code plaintext}, fills {@code ciphertext}, and returns whether no ciphertext is left over. */
    boolean encrypt(ByteBuffer plaintext, ByteBuffer ciphertext) {
        if (plaintext.hasRemaining()) {
            var _ = pipeline.writeAndFlush(
                    Unpooled.buffer(plaintext.remaining()).writeBytes(plaintext));
        }
        return drainInto(pipeline.outboundMessages(), ciphertext);
    }

    /** Consumes {@code ciphertext}. {@code plaintext} needs room for that and for {@link #MAX_RECORD_BYTES}. */
    void decrypt(ByteBuffer ciphertext, ByteBuffer plaintext) throws IOException {
        try {
            pipeline.writeInbound(
                    pipeline.alloc().heapBuffer(ciphertext.remaining()).writeBytes(ciphertext));
        } catch (DecoderException e) {
            throw new IOException("TLS failed: " + Throwables.getRootCause(e).getMessage(), e);
        }
        drainInto(pipeline.inboundMessages(), plaintext);
    }

    void close() {
        var _ = pipeline.close();
        pipeline.releaseInbound();
        pipeline.releaseOutbound();
    }

    private static boolean drainInto(Queue<Object> messages, ByteBuffer destination) {
        while (messages.peek() instanceof ByteBuf bytes && destination.hasRemaining()) {
            destination.put(bytes.readSlice(Math.min(bytes.readableBytes(), destination.remaining()))
                    .nioBuffer());
            if (!bytes.isReadable()) {
                messages.remove();
                bytes.release();
            }
        }
        return messages.isEmpty();
    }
}
