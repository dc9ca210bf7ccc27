package io.lockstep.testing.jdbc;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketAddress;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import javax.net.SocketFactory;
import org.assertj.core.api.ThrowingConsumer;

/** Injects a fault at an exact point of pgjdbc's output. Its state is static, because pgjdbc creates the instances. */
public final class InterceptingSocketFactory extends SocketFactory {
    static final String URL_OPTION = "&sslmode=disable&socketFactory=" + InterceptingSocketFactory.class.getName();

    private static final Map<String, ThrowingConsumer<Socket>> ACTIONS = new ConcurrentHashMap<>();

    private static final Map<Integer, Integer> TARGET_PORTS = new ConcurrentHashMap<>();

    static volatile boolean refusesConnections;

    /** Runs {@code action} once, before the next write that contains {@code text}. */
    static void runBeforeSending(String text, ThrowingConsumer<Socket> action) {
        ACTIONS.put(text, action);
    }

    /** Connects later sockets for {@code port} to {@code targetPort}, as a load balancer would. */
    static void redirectPort(int port, int targetPort) {
        TARGET_PORTS.put(port, targetPort);
    }

    @Override
    public Socket createSocket() throws IOException {
        if (refusesConnections) {
            throw new ConnectException("refusesConnections is set");
        }
        return new InterceptingSocket();
    }

    @Override
    public Socket createSocket(String host, int port) {
        throw new UnsupportedOperationException();
    }

    @Override
    public Socket createSocket(InetAddress host, int port) {
        throw new UnsupportedOperationException();
    }

    @Override
    public Socket createSocket(String host, int port, InetAddress localHost, int localPort) {
        throw new UnsupportedOperationException();
    }

    @Override
    public Socket createSocket(InetAddress host, int port, InetAddress localHost, int localPort) {
        throw new UnsupportedOperationException();
    }

    private static final class InterceptingSocket extends Socket {
        @Override
        public void connect(SocketAddress endpoint, int timeout) throws IOException {
            InetSocketAddress address = (InetSocketAddress) endpoint;
            int port = TARGET_PORTS.getOrDefault(address.getPort(), address.getPort());
            super.connect(new InetSocketAddress(address.getAddress(), port), timeout);
        }

        @Override
        public OutputStream getOutputStream() throws IOException {
            return new FilterOutputStream(super.getOutputStream()) {
                @Override
                public void write(byte[] bytes, int offset, int length) throws IOException {
                    String output = new String(bytes, offset, length, ISO_8859_1);
                    ACTIONS.keySet().stream()
                            .filter(output::contains)
                            .forEach(text -> ACTIONS.remove(text).accept(InterceptingSocket.this));
                    out.write(bytes, offset, length);
                }
            };
        }
    }
}
