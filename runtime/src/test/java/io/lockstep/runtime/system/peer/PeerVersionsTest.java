package io.lockstep.runtime.system.peer;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.lockstep.runtime.Address;
import io.lockstep.runtime.Endpoint;
import io.lockstep.runtime.Message;
import io.lockstep.runtime.VersionRange;
import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.runtime.memory.MemoryPool;
import io.lockstep.runtime.system.SystemDisk;
import io.lockstep.runtime.system.SystemRuntime;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.embedded.EmbeddedChannel;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Connects nodes of different releases. */
class PeerVersionsTest {
    private static final Address RECEIVER = new Address(1, 0, 1);
    private static final VersionRange RECEIVER_VERSIONS = new VersionRange(5, 6);

    record Probe() implements Message {}

    private final BlockingQueue<Message> received = new LinkedBlockingQueue<>();

    @TempDir
    Path directory;

    @ParameterizedTest
    @CsvSource({"4, 5, true", "6, 7, true", "3, 4, false", "7, 8, false"})
    void deliversOnlyWithACommonVersion(int minVersion, int maxVersion, boolean isDelivered) throws Exception {
        try (SystemRuntime receiver = startReceiver();
                SystemRuntime sender = startNode(0, new VersionRange(minVersion, maxVersion))) {
            InetSocketAddress address = findFreeAddress();
            receiver.listenForPeers(address);
            sender.network().setPeerAddress(1, "127.0.0.1:" + address.getPort());
            Endpoint endpoint = sender.network().bindEphemeral(0, (_, _) -> {});

            sender.loop(0).execute(() -> endpoint.send(RECEIVER, new Probe()));

            assertThat(received.poll(isDelivered ? 60 : 1, SECONDS)).isEqualTo(isDelivered ? new Probe() : null);
        }
    }

    @Test
    void skipsAMessageOfAnUnknownType() throws Exception {
        ByteWriter frame = new ByteWriter();
        PeerProtocol.writeMessage(frame, RECEIVER, RECEIVER, new Probe());
        // The type id is the last byte of a message without fields.
        frame.array()[frame.size() - 1] = 0;
        PeerProtocol.writeMessage(frame, RECEIVER, RECEIVER, new Probe());

        try (SystemRuntime receiver = startReceiver()) {
            EmbeddedChannel channel = new EmbeddedChannel(new PeerReceiver((PeerNetwork) receiver.network(), 0));
            channel.writeInbound(PeerProtocol.createFrame(ByteBufAllocator.DEFAULT, frame.array(), 0, frame.size()));

            assertThat(channel.isOpen()).isTrue();
            assertThat(received.poll(60, SECONDS)).isEqualTo(new Probe());
        }
    }

    private SystemRuntime startReceiver() throws IOException {
        SystemRuntime runtime = startNode(RECEIVER.nodeId(), RECEIVER_VERSIONS);
        runtime.network().bind(RECEIVER, (_, message) -> received.add(message));
        return runtime;
    }

    private SystemRuntime startNode(int nodeId, VersionRange versions) throws IOException {
        SystemRuntime runtime = new SystemRuntime(
                new PeerSettings(
                        nodeId,
                        "127.0.0.1:" + findFreeAddress().getPort(),
                        new ClusterSecret("a".repeat(32)),
                        false,
                        versions),
                1,
                new SystemDisk(directory),
                new MemoryPool("computations", 0),
                new MemoryPool("large_arrays", 0),
                new SimpleMeterRegistry());
        runtime.start();
        return runtime;
    }

    private static InetSocketAddress findFreeAddress() throws IOException {
        try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            return (InetSocketAddress) socket.getLocalSocketAddress();
        }
    }
}
