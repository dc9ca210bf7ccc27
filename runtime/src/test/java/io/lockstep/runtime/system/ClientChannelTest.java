package io.lockstep.runtime.system;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Bytes;
import io.lockstep.runtime.Connection;
import io.lockstep.runtime.ConnectionHandler;
import io.lockstep.runtime.memory.MemoryPool;
import io.lockstep.runtime.system.peer.ClusterSecret;
import io.lockstep.runtime.system.peer.PeerSettings;
import io.lockstep.runtime.system.transport.ClientEncryption;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.handler.ssl.util.InsecureTrustManagerFactory;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import javax.net.ssl.SSLContext;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
class ClientChannelTest {
    private static final InetAddress LOOPBACK = InetAddress.getLoopbackAddress();

    private final Random random = new Random(1);
    private SystemRuntime runtime;

    /** Returns each read, and then overwrites the array, as a caller that reuses its buffer would. */
    private record EchoHandler(Connection connection) implements ConnectionHandler {
        @Override
        public void onData(ByteBuf bytes) {
            byte[] content = ByteBufUtil.getBytes(bytes);
            bytes.release();
            connection.write(content, 0, content.length / 2);
            connection.write(content, content.length / 2, content.length - content.length / 2);
            Arrays.fill(content, (byte) 0);
        }

        @Override
        public void onReadComplete() {}

        @Override
        public void onWritable() {}

        @Override
        public void onClosed() {}
    }

    @BeforeEach
    void startRuntime(@TempDir Path directory) throws IOException {
        runtime = new SystemRuntime(
                new PeerSettings(1, "127.0.0.1:1", new ClusterSecret("s".repeat(32)), false),
                1,
                new SystemDisk(directory),
                new MemoryPool("computations", 0),
                new MemoryPool("large_arrays", 0),
                new SimpleMeterRegistry());
        runtime.start();
    }

    @AfterEach
    void stopRuntime() throws Exception {
        runtime.close();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void streamsStayIntactWhenSocketsFillAndDrain(boolean isEncrypted) throws Exception {
        int port = listen(isEncrypted);
        try (Socket first = connect(port, isEncrypted);
                Socket second = connect(port, isEncrypted)) {
            // The large messages exceed the socket buffers, so that direct and queued writes alternate.
            for (int length : new int[] {1, 12 << 20, 100, 12 << 20, 70_000}) {
                byte[] expectedFirst = sendRandomBytes(first, length);
                byte[] expectedSecond = sendRandomBytes(second, length);
                assertThat(Arrays.mismatch(first.getInputStream().readNBytes(length), expectedFirst))
                        .isNegative();
                byte[] start = second.getInputStream().readNBytes(length / 2);
                byte[] expectedSuffix = sendRandomBytes(second, 1000);
                byte[] received = Bytes.concat(start, second.getInputStream().readNBytes(length - start.length + 1000));
                assertThat(Arrays.mismatch(received, Bytes.concat(expectedSecond, expectedSuffix)))
                        .isNegative();
            }
        }
    }

    private byte[] sendRandomBytes(Socket socket, int length) throws IOException {
        byte[] bytes = new byte[length];
        random.nextBytes(bytes);
        socket.getOutputStream().write(bytes);
        return bytes;
    }

    private int listen(boolean isEncrypted) throws IOException {
        var tls = new ClientEncryption(ClientEncryption.createSelfSignedContext(), false);
        return runtime.listenForClients(new InetSocketAddress(LOOPBACK, 0), List.of(0), tls, connection -> {
                    if (isEncrypted) {
                        connection.startTls();
                    }
                    return new EchoHandler(connection);
                })
                .getPort();
    }

    private static Socket connect(int port, boolean isEncrypted) throws Exception {
        if (!isEncrypted) {
            return new Socket(LOOPBACK, port);
        }
        SSLContext context = SSLContext.getInstance("TLS");
        context.init(null, InsecureTrustManagerFactory.INSTANCE.getTrustManagers(), null);
        return context.getSocketFactory().createSocket(LOOPBACK, port);
    }
}
