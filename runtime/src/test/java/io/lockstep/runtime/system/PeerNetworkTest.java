package io.lockstep.runtime.system;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.lockstep.runtime.Address;
import io.lockstep.runtime.BulkMessage;
import io.lockstep.runtime.Endpoint;
import io.lockstep.runtime.Message;
import io.lockstep.runtime.PeerHealth;
import io.lockstep.runtime.SharedLinkMessage;
import io.lockstep.runtime.memory.MemoryPool;
import io.lockstep.runtime.rpc.RpcEndpoint;
import io.lockstep.runtime.system.peer.ClusterSecret;
import io.lockstep.runtime.system.peer.PeerSettings;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class PeerNetworkTest {
    private static final String SECRET = "a".repeat(32);
    private static final Address ECHO = new Address(1, 1, 1);
    private static final int MAX_HANDSHAKE_COUNT = 1024;

    record Payload(byte[] bytes) implements Message {}

    record BulkPayload(byte[] bytes) implements BulkMessage {}

    record SharedPayload(int lane) implements SharedLinkMessage {
        @Override
        public int getLinkLane() {
            return 1;
        }
    }

    @TempDir
    Path directory;

    @ParameterizedTest
    @CsvSource({"false, 10", "true, 10", "false, 20000000", "true, 20000000"})
    void echoesBetweenAuthenticatedNodes(boolean tls, int size) throws Exception {
        byte[] bytes = new byte[size];
        new Random(1).nextBytes(bytes);
        Optional<Message> response = callEcho(SECRET, tls, tls, new Payload(bytes), 60);
        assertThat(Arrays.mismatch(((Payload) response.orElseThrow()).bytes(), bytes))
                .isEqualTo(-1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void refusesNodeWithAnotherSecret(boolean tls) throws Exception {
        assertThat(callEcho("b".repeat(32), tls, tls, new Payload(new byte[1]), 2))
                .isEmpty();
    }

    @Test
    void idlePeerThatStopsIsDetectedUntilItReturns() throws Exception {
        InetSocketAddress serverAddress = findFreeAddress();
        try (SystemRuntime caller = startNode(0, findFreeAddress(), SECRET, false)) {
            PeerHealth health = caller.network().getPeerHealth();
            Semaphore stops = new Semaphore(0);
            health.addStopListener(caller.loop(0), stops::release);
            caller.network().setPeerAddress(1, "127.0.0.1:" + serverAddress.getPort());
            RpcEndpoint client = RpcEndpoint.bindClient(caller.network(), 0);
            for (int start = 0; start < 2; start++) {
                try (SystemRuntime server = startNode(1, serverAddress, SECRET, false)) {
                    RpcEndpoint.bind(server.network(), ECHO, (_, message, responder) -> responder.accept(message));
                    BlockingQueue<Boolean> results = new LinkedBlockingQueue<>();
                    do {
                        caller.loop(0)
                                .execute(() -> client.call(
                                        ECHO,
                                        new Payload(new byte[1]),
                                        SECONDS.toNanos(1),
                                        _ -> results.add(true),
                                        () -> results.add(false)));
                    } while (!results.take());
                    assertThat(health.isStopped(1)).isFalse();
                }
                assertThat(stops.tryAcquire(60, SECONDS)).isTrue();
            }
        }
    }

    @Test
    void receiverWithoutMemoryDropsOnlyLargeBulkMessagesAndKeepsTheOrder() throws Exception {
        InetSocketAddress serverAddress = findFreeAddress();
        try (SystemRuntime server = startNode(1, serverAddress, SECRET, false);
                SystemRuntime caller = startNode(0, findFreeAddress(), SECRET, false)) {
            BlockingQueue<Integer> receivedSizes = new LinkedBlockingQueue<>();
            server.network()
                    .bind(
                            ECHO,
                            (_, message) -> receivedSizes.add(
                                    message instanceof BulkPayload(byte[] bytes)
                                            ? bytes.length
                                            : ((Payload) message).bytes().length));
            MemoryPool pool = server.largeArrays().getPool();
            pool.forceReserve(pool.getCapacityBytes());
            caller.network().setPeerAddress(1, "127.0.0.1:" + serverAddress.getPort());
            Endpoint sender = caller.network().bindEphemeral(0, (_, _) -> {});
            caller.loop(0).execute(() -> sender.send(ECHO, new Payload(new byte[0])));
            assertThat(receivedSizes.take()).isZero();

            caller.loop(0)
                    .execute(() -> Stream.of(
                                    new Payload(new byte[1]),
                                    new BulkPayload(new byte[5_000_000]),
                                    new Payload(new byte[6_000_000]),
                                    new BulkPayload(new byte[2]))
                            .forEach(message -> sender.send(ECHO, message)));

            assertThat(List.of(receivedSizes.take(), receivedSizes.take(), receivedSizes.take()))
                    .containsExactly(1, 6_000_000, 2);
            assertThat(pool.getReservedBytes()).isEqualTo(pool.getCapacityBytes());
            assertThat(caller.largeArrays().getPool().getReservedBytes()).isZero();
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void acceptorRepliesOnTheConnectionOfTheFirstProcessWithAnId(boolean tls) throws Exception {
        InetSocketAddress serverAddress = findFreeAddress();
        try (SystemRuntime server = startNode(1, serverAddress, SECRET, tls);
                SystemRuntime caller = startWithoutListening(0, findFreeAddress(), SECRET, tls);
                SystemRuntime duplicate = startWithoutListening(0, serverAddress, SECRET, tls)) {
            Address callerAddress = new Address(0, 0, 1);
            Endpoint replier = server.network().bindEphemeral(ECHO.lane(), (_, _) -> {});
            server.network().bind(ECHO, replier::send);
            BlockingQueue<SystemRuntime> receivers = new LinkedBlockingQueue<>();
            for (SystemRuntime process : List.of(caller, duplicate)) {
                process.network().setPeerAddress(1, "127.0.0.1:" + serverAddress.getPort());
                Endpoint endpoint = process.network().bind(callerAddress, (_, _) -> receivers.add(process));
                process.loop(0).execute(() -> endpoint.send(ECHO, new Payload(new byte[1])));
                assertThat(receivers.poll(60, SECONDS)).isSameAs(caller);
            }
        }
    }

    @Test
    void messagesOfASharedLinkReachTheirLanesInOneFrame() throws Exception {
        InetSocketAddress serverAddress = findFreeAddress();
        try (SystemRuntime server = startNode(1, serverAddress, SECRET, false);
                SystemRuntime caller = startNode(0, findFreeAddress(), SECRET, false)) {
            BlockingQueue<Boolean> ranOnOwnLoop = new LinkedBlockingQueue<>();
            List<Address> destinations = List.of(new Address(1, 0, 1), new Address(1, 1, 1));
            destinations.forEach(address -> server.network()
                    .bind(
                            address,
                            (_, message) -> ranOnOwnLoop.add(Thread.currentThread()
                                    .getName()
                                    .equals("loop-" + ((SharedPayload) message).lane()))));
            caller.network().setPeerAddress(1, "127.0.0.1:" + serverAddress.getPort());
            Endpoint sender = caller.network().bindEphemeral(0, (_, _) -> {});

            caller.loop(0)
                    .execute(() ->
                            destinations.forEach(address -> sender.send(address, new SharedPayload(address.lane()))));

            assertThat(List.of(ranOnOwnLoop.take(), ranOnOwnLoop.take())).containsOnly(true);
            assertThat(caller.metrics().counter("lockstep.peer.sent.frames").count())
                    .isEqualTo(1);
        }
    }

    @Test
    void refusesPlaintextWhereTlsIsRequired() throws Exception {
        assertThat(callEcho(SECRET, false, true, new Payload(new byte[1]), 2)).isEmpty();
    }

    @Test
    void silentConnectionsAreBoundedAndDoNotExcludeAPeer() throws Exception {
        InetSocketAddress serverAddress = findFreeAddress();
        List<Socket> sockets = new ArrayList<>();
        try (SystemRuntime server = startNode(1, serverAddress, SECRET, false);
                SystemRuntime caller = startNode(0, findFreeAddress(), SECRET, false)) {
            while (sockets.size() <= MAX_HANDSHAKE_COUNT) {
                sockets.add(new Socket(serverAddress.getAddress(), serverAddress.getPort()));
            }
            // The handshake timeout would close it only after 15 s.
            sockets.getFirst().setSoTimeout(10_000);
            assertThat(sockets.getFirst().getInputStream().read()).isEqualTo(-1);

            CompletableFuture<Message> received = new CompletableFuture<>();
            server.network().bind(ECHO, (_, message) -> received.complete(message));
            caller.network().setPeerAddress(1, "127.0.0.1:" + serverAddress.getPort());
            Endpoint sender = caller.network().bindEphemeral(0, (_, _) -> {});
            caller.loop(0).execute(() -> sender.send(ECHO, new Payload(new byte[1])));
            assertThat(received.get(60, SECONDS)).isInstanceOf(Payload.class);
        } finally {
            for (Socket socket : sockets) {
                socket.close();
            }
        }
    }

    private Optional<Message> callEcho(
            String callerSecret, boolean callerTls, boolean serverTls, Message request, int timeoutSeconds)
            throws Exception {
        InetSocketAddress serverAddress = findFreeAddress();
        try (SystemRuntime server = startNode(1, serverAddress, SECRET, serverTls);
                SystemRuntime caller = startNode(0, findFreeAddress(), callerSecret, callerTls)) {
            AtomicBoolean delivered = new AtomicBoolean();
            RpcEndpoint.bind(server.network(), ECHO, (_, message, responder) -> {
                delivered.set(true);
                responder.accept(message);
            });
            caller.network().setPeerAddress(1, "127.0.0.1:" + serverAddress.getPort());
            RpcEndpoint client = RpcEndpoint.bindClient(caller.network(), 0);
            CompletableFuture<Message> response = new CompletableFuture<>();
            caller.loop(0)
                    .execute(() -> client.call(
                            ECHO,
                            request,
                            SECONDS.toNanos(timeoutSeconds),
                            response::complete,
                            () -> response.complete(null)));
            assertThat(response.get() != null).isEqualTo(delivered.get());
            return Optional.ofNullable(response.get());
        }
    }

    private SystemRuntime startNode(int nodeId, InetSocketAddress address, String secret, boolean tls)
            throws IOException {
        SystemRuntime runtime = startWithoutListening(nodeId, address, secret, tls);
        runtime.listenForPeers(address);
        return runtime;
    }

    private SystemRuntime startWithoutListening(int nodeId, InetSocketAddress address, String secret, boolean tls)
            throws IOException {
        PeerSettings settings =
                new PeerSettings(nodeId, "127.0.0.1:" + address.getPort(), new ClusterSecret(secret), tls);
        SystemRuntime runtime = new SystemRuntime(
                settings,
                2,
                new SystemDisk(directory),
                new MemoryPool("computations", 0),
                new MemoryPool("large_arrays", 64 << 20),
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
