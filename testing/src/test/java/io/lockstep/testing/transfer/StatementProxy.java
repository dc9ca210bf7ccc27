package io.lockstep.testing.transfer;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.DataInputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.sql.SQLException;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;

/** Forwards unencrypted connections to a node, and lets a test act before each message of the client. */
final class StatementProxy implements AutoCloseable {
    interface Listener {
        /** Receives the bytes of a message as text. The node gets the message after this returns. */
        void beforeMessage(String message) throws SQLException;
    }

    private final ServerSocket server = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
    private final Queue<FutureTask<Boolean>> forwarders = new ConcurrentLinkedQueue<>();

    StatementProxy(int nodePort, Listener listener) throws IOException {
        Thread.ofVirtual().start(new FutureTask<>(() -> {
            while (true) {
                Socket client = server.accept();
                FutureTask<Boolean> forwarder = new FutureTask<>(() -> {
                    forwardConnection(client, nodePort, listener);
                    return true;
                });
                forwarders.add(forwarder);
                Thread.ofVirtual().start(forwarder);
            }
        }));
    }

    int getPort() {
        return server.getLocalPort();
    }

    /** Waits until the clients have disconnected, and throws if the listener has failed. */
    void awaitDisconnect() throws InterruptedException, ExecutionException {
        for (FutureTask<Boolean> forwarder : forwarders) {
            forwarder.get();
        }
    }

    private void forwardConnection(Socket client, int nodePort, Listener listener) throws IOException, SQLException {
        try (client;
                Socket node = new Socket(InetAddress.getLoopbackAddress(), nodePort)) {
            Thread.ofVirtual()
                    .start(new FutureTask<>(() -> node.getInputStream().transferTo(client.getOutputStream())));
            DataInputStream input = new DataInputStream(client.getInputStream());
            OutputStream output = node.getOutputStream();
            // The startup message has no type byte.
            output.write(readMessage(input));
            for (int type = input.read(); type >= 0; type = input.read()) {
                byte[] message = readMessage(input);
                listener.beforeMessage(new String(message, ISO_8859_1));
                output.write(type);
                output.write(message);
            }
        }
    }

    private static byte[] readMessage(DataInputStream input) throws IOException {
        int length = input.readInt();
        return ByteBuffer.allocate(length)
                .putInt(length)
                .put(input.readNBytes(length - Integer.BYTES))
                .array();
    }

    @Override
    public void close() throws IOException {
        server.close();
    }
}
