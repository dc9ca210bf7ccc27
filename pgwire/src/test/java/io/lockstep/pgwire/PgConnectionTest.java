package io.lockstep.pgwire;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.primitives.Bytes;
import com.ongres.scram.client.ScramClient;
import io.lockstep.runtime.EventLoop;
import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.runtime.memory.MemoryPool;
import io.lockstep.simulation.Simulation;
import io.lockstep.sql.SqlState;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;

class PgConnectionTest implements Backend {
    private static final int PROTOCOL_VERSION = 3 << 16;
    private static final byte[] STARTUP = encodeMessage('\0', PROTOCOL_VERSION, "user", "ann", "");
    private static final byte[] SSL_REQUEST = encodeMessage('\0', 80877103);
    private static final byte[] SYNC = encodeMessage('S');
    private static final byte[] REQUEST = Bytes.concat(
            encodeMessage('P', "s", "SELECT $1, $2", (short) 1, 20),
            encodeMessage('B', "", "s", (short) 2, (short) 1, (short) 0, (short) 2, 8, new byte[8], -1, (short) 0),
            encodeMessage('D', "P"),
            encodeMessage('E', "", 0),
            encodeMessage('C', "Ss"),
            SYNC);

    private final Random random = new Random(1);
    private final Simulation simulation = new Simulation(1);
    private final EventLoop loop = simulation.node(0).start().loop(0);
    private final DispatchQueue queue = new DispatchQueue(loop);
    private final MemoryPool messageMemory = new MemoryPool("messages", 1 << 20);
    private final MemoryPool socketOutput = new MemoryPool("socket_output", 1000);
    private final BufferPool buffers = new BufferPool(messageMemory, socketOutput);
    private ScramVerifier verifier;
    private FakeConnection socket;
    private PgConnection server;

    @Test
    void pipelinedRequestsShareOneWrite() {
        logIn();
        send(REQUEST, REQUEST);

        assertThat(socket.takeReplyTypes()).isEqualTo("12nC3Z12nC3Z");
        assertThat(socket.writeCount).isEqualTo(1);
    }

    @Test
    void messagesMayArriveByteByByte() {
        logIn();
        for (byte value : REQUEST) {
            send(new byte[] {value});
        }

        assertThat(socket.takeReplyTypes()).isEqualTo("12nC3Z");
        assertThat(socket.writeCount).isEqualTo(1);
    }

    @Test
    void longPipelineYieldsToOtherConnections() {
        logIn();
        PgConnection pipelinedServer = server;
        FakeConnection pipelinedSocket = socket;
        logIn();

        pipelinedServer.onData(
                Unpooled.wrappedBuffer(Collections.nCopies(1000, SYNC).toArray(byte[][]::new)));
        deliver(SYNC);
        simulation.runUntil(() -> socket.writeCount == 1, Duration.ofSeconds(1));

        assertThat(pipelinedSocket.takeReplies()).hasSize(DispatchQueue.MAX_MESSAGES_PER_TURN);
        runLoop();
        assertThat(pipelinedSocket.takeReplies()).hasSize(1000 - DispatchQueue.MAX_MESSAGES_PER_TURN);
    }

    @Test
    void requestBeforeDisconnectIsDispatched() {
        logIn();
        deliver(REQUEST);
        server.onClosed();
        assertThat(socket.takeReplyTypes()).isEqualTo("12nC3Z");
    }

    @Test
    void errorDiscardsMessagesUntilSync() {
        logIn();
        send(encodeMessage('E', "failing", 0), REQUEST, REQUEST);

        assertThat(socket.takeReplyTypes()).isEqualTo("EZ12nC3Z");
    }

    @Test
    void clientThatDoesNotReadIsNotReadEither() {
        logIn();
        socket.writable = false;
        int requestCount = 0;
        for (; socket.reading && requestCount < 10_000; requestCount++) {
            send(REQUEST);
        }
        assertThat(socket.reading).isFalse();
        assertThat(socket.writeCount).isZero();

        socket.writable = true;
        server.onWritable();
        runLoop();

        assertThat(socket.takeReplyTypes()).isEqualTo("12nC3Z".repeat(requestCount));
        assertThat(socket.reading).isTrue();
    }

    @Test
    void oversizedMessageIsRefusedFromItsHeader() {
        logIn();
        send(new byte[] {'Q', 0x7F, 0, 0, 0});

        assertClosedWith(SqlState.PROGRAM_LIMIT_EXCEEDED);
    }

    @Test
    void largeMessagesShareABudgetThatADisconnectRestores() {
        byte[] partialMessage = Arrays.copyOf(new byte[] {'Q', 0, 0x0C, 0, 0}, 600_000);
        logIn();
        send(partialMessage);
        PgConnection first = server;
        logIn();
        send(partialMessage);
        assertThat(new String(socket.takeReplies().getFirst().body(), UTF_8))
                .contains("SERROR", "C" + SqlState.OUT_OF_MEMORY);
        assertThat(socket.closed).isFalse();

        first.onClosed();

        assertThat(messageMemory.getReservedBytes()).isZero();
    }

    @Test
    void unreadOutputRefusesLongResultsAndThenClosesTheMostStalledClient() {
        logIn();
        FakeConnection readingSocket = socket;
        PgConnection reading = server;
        reading.onQueuedOutputChanged(400);
        reading.checkOutputCapacity();
        logIn();
        server.onQueuedOutputChanged(400);
        assertThatThrownBy(reading::checkOutputCapacity).hasMessageContaining("socket_output");

        reading.onQueuedOutputChanged(-100);
        reading.onQueuedOutputChanged(400);
        assertThat(socket.closed).isTrue();
        assertThat(readingSocket.closed).isFalse();
        server.onQueuedOutputChanged(-400);
        assertThat(socketOutput.getReservedBytes()).isEqualTo(700);
    }

    @Test
    void largeMessageLiesInAnArrayOfAboutItsSize() {
        var input = new InputBuffer(buffers, new SessionMemory(messageMemory));
        ByteBuf message = Unpooled.wrappedBuffer(encodeMessage('Q', "x".repeat(600_000)));
        var body = new MessageReader();
        do {
            input.append(message.readSlice(Math.min(1 << 16, message.readableBytes())));
        } while (input.readMessage(true, PgConnection.MAX_MESSAGE_BYTES, body) == InputBuffer.INCOMPLETE);
        assertThat(body.array().length).isLessThan(700_000);
        assertThat(body.readString()).isEqualTo("x".repeat(600_000));
    }

    @Test
    void incompleteSmallMessagesAreBounded() {
        byte[] partialMessage = Arrays.copyOf(new byte[] {'Q', 0, 0x03, 0, 0}, 100_000);
        for (int index = 0; index < 25; index++) {
            logIn();
            send(partialMessage);
        }
        assertClosedWith(SqlState.OUT_OF_MEMORY);
        assertThat(messageMemory.getReservedBytes()).isBetween(1L << 20, 3L << 19);
    }

    @Test
    void newerMinorVersionIsNegotiatedDown() {
        connect();
        send(encodeMessage('\0', PROTOCOL_VERSION + 2, "user", "ann", "_pq_.future", "on", ""));

        assertThat(socket.takeReplyTypes()).isEqualTo("vRZ");
    }

    @Test
    void tlsStartsOnlyIfNoPlaintextFollowsTheRequest() {
        connect();
        send(SSL_REQUEST);
        assertThat(socket.written.toByteArray()).containsExactly('S');
        assertThat(socket.encrypted).isTrue();

        connect();
        send(SSL_REQUEST, STARTUP);
        assertClosedWith(SqlState.PROTOCOL_VIOLATION);
    }

    @Test
    void remoteClientMustUseTlsIfTheNodeHasIt() {
        connect();
        socket.loopback = false;
        send(STARTUP);

        assertClosedWith(SqlState.INVALID_AUTHORIZATION_SPECIFICATION);
    }

    @Test
    void scramAcceptsOnlyTheRightPassword() throws Exception {
        verifier = ScramVerifier.tryDecode(
                ScramVerifier.fromPassword("sécret", random).encode());
        ScramClient client = sendProof("sécret");
        List<FakeConnection.Reply> replies = socket.takeReplies();
        client.serverFinalMessage(getSaslData(replies.getFirst()));
        assertThat(replies.getLast().type()).isEqualTo('Z');

        sendProof("secret");
        assertClosedWith(SqlState.INVALID_PASSWORD);

        verifier = verifier.deriveMockVerifier("ann");
        sendProof("sécret");
        assertClosedWith(SqlState.INVALID_PASSWORD);
    }

    @Test
    void queryBeforeAuthenticationIsRefused() {
        verifier = ScramVerifier.fromPassword("secret", random);
        connect();
        send(STARTUP, encodeMessage('Q', "SELECT 1"));

        assertClosedWith(SqlState.PROTOCOL_VIOLATION);
    }

    @Test
    void corruptedConversationsGiveOnlyWellFormedReplies() {
        ScramVerifier password = ScramVerifier.fromPassword("secret", random);
        byte[] scram = Bytes.concat(
                encodeMessage('p', "SCRAM-SHA-256", 11, "n,,n=,r=abc".getBytes(UTF_8)),
                encodeMessage('p', (Object) ("c=biws,r=abc,p=" + "A".repeat(43) + "=").getBytes(UTF_8)));
        for (int i = 0; i < 50_000; i++) {
            verifier = i % 4 == 0 ? password : null;
            byte[] bytes = Bytes.concat(STARTUP, verifier == null ? REQUEST : scram, encodeMessage('Q', "SELECT 1"));
            random.ints(random.nextInt(1, 4), 0, bytes.length).forEach(index -> bytes[index] = (byte) random.nextInt());
            int split = random.nextInt(bytes.length);
            connect();
            send(Arrays.copyOf(bytes, split));
            send(Arrays.copyOfRange(bytes, split, bytes.length));
            server.onClosed();

            assertThat(socket.takeReplyTypes()).matches(verifier == null ? "[vRZ123nCE]*" : "v?R*E?");
            assertThat(messageMemory.getReservedBytes()).isZero();
        }
    }

    @Override
    public ScramVerifier findVerifier(String user, boolean isLoopback) {
        return verifier;
    }

    @Override
    public RandomGenerator secretRandom() {
        return random;
    }

    @Override
    public FrontendHandler openSession(PgConnection connection, Map<String, String> startupParameters) {
        FrontendHandler handler = new AcknowledgingHandler(connection);
        handler.onSync();
        return handler;
    }

    @Override
    public void cancelStatement(int processId, int secretKey) {}

    private ScramClient sendProof(String password) throws Exception {
        ScramClient client = ScramClient.builder()
                .advertisedMechanisms(List.of("SCRAM-SHA-256"))
                .username("*")
                .password(password.toCharArray())
                .build();
        byte[] clientFirst = client.clientFirstMessage().toString().getBytes(UTF_8);
        connect();
        send(STARTUP, encodeMessage('p', "SCRAM-SHA-256", clientFirst.length, clientFirst));
        client.serverFirstMessage(getSaslData(socket.takeReplies().getLast()));
        send(encodeMessage('p', (Object) client.clientFinalMessage().toString().getBytes(UTF_8)));
        return client;
    }

    private static String getSaslData(FakeConnection.Reply reply) {
        return new String(reply.body(), Integer.BYTES, reply.body().length - Integer.BYTES, UTF_8);
    }

    private void assertClosedWith(String expectedState) {
        assertThat(new String(socket.takeReplies().getLast().body(), UTF_8)).contains("SFATAL", "C" + expectedState);
        assertThat(socket.closed).isTrue();
    }

    private void connect() {
        socket = new FakeConnection();
        server = new PgConnection(socket, loop, queue, buffers, this);
    }

    private void logIn() {
        connect();
        send(STARTUP);
        assertThat(socket.takeReplyTypes()).isEqualTo("RZ");
        socket.writeCount = 0;
    }

    private void send(byte[]... messages) {
        deliver(messages);
        runLoop();
    }

    private void runLoop() {
        simulation.runFor(Duration.ofMillis(100));
    }

    private void deliver(byte[]... messages) {
        server.onData(Unpooled.wrappedBuffer(Bytes.concat(messages)));
        server.onReadComplete();
    }

    private static byte[] encodeMessage(char type, Object... fields) {
        ByteWriter out = new ByteWriter();
        if (type != '\0') {
            out.writeByte(type);
        }
        int start = out.size();
        out.writeInt(0);
        for (Object field : fields) {
            switch (field) {
                case Short value -> out.writeShort(value);
                case Integer value -> out.writeInt(value);
                case byte[] bytes -> out.writeBytes(bytes);
                default -> out.writeBytes((field + "\0").getBytes(UTF_8));
            }
        }
        out.setInt(start, out.size() - start);
        return out.toByteArray();
    }
}
