package io.lockstep.simulation;

import static java.util.Objects.requireNonNull;

import io.lockstep.runtime.Connection;
import io.lockstep.runtime.ConnectionHandler;
import io.netty.buffer.Unpooled;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Queue;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The client's end of an ordered byte stream to a simulated process. Requests are fragmented at random offsets. */
public final class SimulatedConnection {
    private static final long MAX_DELAY_NANOS = 200_000;
    private static final int WRITE_BUFFER_BYTES = 64 << 10;
    private static final double FRAGMENT_PROBABILITY = 0.1;

    private final Simulation simulation;
    private final SimulatedLoop loop;
    private final int lane;
    private final Client client;
    private final FifoChannel toServer;
    private final FifoChannel toClient;
    private final Queue<byte[]> unreadByServer = new ArrayDeque<>();
    private final Queue<byte[]> unreadByClient = new ArrayDeque<>();
    private @Nullable ConnectionHandler handler;
    private long bufferedBytes;
    private boolean serverReading = true;
    private boolean clientReading = true;
    private boolean serverClosed;
    private boolean clientClosed;

    /** Receives the server's output. It runs outside every node, so it survives their crashes. */
    public interface Client {
        void onData(byte[] bytes);

        /** Signals that the server closed the connection or that its process ended. */
        void onClosed();
    }

    SimulatedConnection(
            Simulation simulation,
            SimulatedLoop loop,
            int lane,
            Function<Connection, ConnectionHandler> acceptor,
            Client client) {
        this.simulation = simulation;
        this.loop = loop;
        this.lane = lane;
        this.client = client;
        this.toServer = new FifoChannel(simulation);
        this.toClient = new FifoChannel(simulation);
        runOnServer(() -> handler = acceptor.apply(new ServerSide()));
    }

    public void send(byte[] bytes) {
        if (bytes.length > 1 && simulation.drawBoolean(FRAGMENT_PROBABILITY)) {
            int offset = simulation.random().nextInt(1, bytes.length);
            send(Arrays.copyOfRange(bytes, 0, offset));
            send(Arrays.copyOfRange(bytes, offset, bytes.length));
            return;
        }
        runOnServer(() -> {
            unreadByServer.add(bytes);
            deliverToServer();
        });
    }

    /** Stops or resumes reading, to model a client that does not drain its results. */
    public void setReading(boolean enabled) {
        clientReading = enabled;
        runOnClient(this::deliverToClient);
    }

    public void close() {
        clientClosed = true;
        runOnServer(this::closeServerSide);
    }

    public boolean isClosed() {
        return clientClosed;
    }

    void closeServerSide() {
        if (serverClosed) {
            return;
        }
        serverClosed = true;
        loop.execute(() -> requireNonNull(handler).onClosed());
        runOnClient(() -> {
            if (!clientClosed) {
                clientClosed = true;
                client.onClosed();
            }
        });
    }

    private void deliverToServer() {
        boolean delivered = false;
        while (serverReading && !serverClosed && !unreadByServer.isEmpty()) {
            requireNonNull(handler).onData(Unpooled.copiedBuffer(unreadByServer.remove()));
            delivered = true;
        }
        if (delivered && !serverClosed) {
            requireNonNull(handler).onReadComplete();
        }
    }

    private void deliverToClient() {
        boolean wasFull = bufferedBytes >= WRITE_BUFFER_BYTES;
        while (clientReading && !clientClosed && !unreadByClient.isEmpty()) {
            byte[] bytes = unreadByClient.remove();
            bufferedBytes -= bytes.length;
            client.onData(bytes);
        }
        if (wasFull && bufferedBytes < WRITE_BUFFER_BYTES && !serverClosed) {
            loop.execute(() -> requireNonNull(handler).onWritable());
        }
    }

    private void runOnServer(Runnable task) {
        toServer.schedule(simulation.random().nextLong(1, MAX_DELAY_NANOS), () -> loop.runTask(task));
    }

    private void runOnClient(Runnable task) {
        toClient.schedule(simulation.random().nextLong(1, MAX_DELAY_NANOS), task);
    }

    private final class ServerSide implements Connection {
        @Override
        public int lane() {
            return lane;
        }

        @Override
        public void write(byte[] source, int offset, int length) {
            byte[] bytes = Arrays.copyOfRange(source, offset, offset + length);
            if (!serverClosed) {
                bufferedBytes += bytes.length;
                simulation.addToTrace(bytes.length);
                runOnClient(() -> {
                    unreadByClient.add(bytes);
                    deliverToClient();
                });
            }
        }

        @Override
        public boolean isWritable() {
            return bufferedBytes < WRITE_BUFFER_BYTES;
        }

        @Override
        public void setReading(boolean enabled) {
            serverReading = enabled;
            if (enabled && !unreadByServer.isEmpty()) {
                loop.execute(SimulatedConnection.this::deliverToServer);
            }
        }

        @Override
        public boolean isLoopback() {
            return true;
        }

        @Override
        public boolean supportsTls() {
            return false;
        }

        @Override
        public void startTls() {
            throw new UnsupportedOperationException("simulated connections do not support TLS");
        }

        @Override
        public void close() {
            closeServerSide();
        }
    }
}
