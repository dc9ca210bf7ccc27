package io.lockstep.bench.wire;

import com.google.common.net.HostAndPort;
import io.lockstep.client.ConnectionOptions;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.SocketChannel;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The byte stream to a PostgreSQL server, encrypted as {@code sslmode} says. It blocks until it is registered. */
final class ClientSocket implements Closeable {
    private static final int CONNECT_TIMEOUT_MILLIS = 10_000;
    private static final int SSL_REQUEST = 80877103;
    private static final int CIPHERTEXT_BUFFER_BYTES = 32 << 10;

    private record Encryption(TlsCodec codec, ByteBuffer input, ByteBuffer output) {}

    private final SocketChannel channel;
    private @Nullable Encryption encryption;

    ClientSocket() throws IOException {
        channel = SocketChannel.open();
    }

    void connect(HostAndPort host, ConnectionOptions options) throws IOException {
        channel.socket().connect(new InetSocketAddress(host.getHost(), host.getPort()), CONNECT_TIMEOUT_MILLIS);
        channel.socket().setSoTimeout(CONNECT_TIMEOUT_MILLIS);
        channel.socket().setTcpNoDelay(true);
        if (options.getSslMode().equals("disable")) {
            return;
        }
        channel.write(ByteBuffer.allocate(Long.BYTES)
                .putInt(Long.BYTES)
                .putInt(SSL_REQUEST)
                .flip());
        if (channel.socket().getInputStream().read() == 'S') {
            encryption = new Encryption(
                    new TlsCodec(options, host),
                    ByteBuffer.allocate(CIPHERTEXT_BUFFER_BYTES),
                    ByteBuffer.allocate(CIPHERTEXT_BUFFER_BYTES));
        } else if (!Set.of("allow", "prefer").contains(options.getSslMode())) {
            throw new IOException("the server does not support TLS, which sslmode requires");
        }
    }

    SelectionKey register(Selector selector, Object attachment) throws IOException {
        return channel.configureBlocking(false).register(selector, SelectionKey.OP_READ, attachment);
    }

    /** Writes once, and returns whether the socket has taken everything so far. */
    boolean write(ByteBuffer source) throws IOException {
        if (encryption == null) {
            channel.write(source);
            return !source.hasRemaining();
        }
        boolean isDrained = encryption.codec.encrypt(source, encryption.output);
        channel.write(encryption.output.flip());
        return encryption.output.compact().position() == 0 && isDrained;
    }

    /** Reads once, and returns false if the server has closed the connection. */
    boolean read(ByteBuffer destination) throws IOException {
        if (encryption == null) {
            return readSocket(destination);
        }
        encryption
                .input
                .clear()
                .limit(Math.min(CIPHERTEXT_BUFFER_BYTES, destination.remaining() - TlsCodec.MAX_RECORD_BYTES));
        boolean isOpen = readSocket(encryption.input);
        encryption.codec.decrypt(encryption.input.flip(), destination);
        return isOpen;
    }

    @Override
    public void close() throws IOException {
        channel.close();
        if (encryption != null) {
            encryption.codec.close();
        }
    }

    private boolean readSocket(ByteBuffer destination) throws IOException {
        // Only the socket's stream has a read timeout.
        return (channel.isBlocking() ? Channels.newChannel(channel.socket().getInputStream()) : channel)
                        .read(destination)
                >= 0;
    }
}
