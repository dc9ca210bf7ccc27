package io.lockstep.testing.process;

import java.io.Closeable;
import java.io.IOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;

/** A range of loopback ports, reserved against concurrent tests by holding the port just below it. */
public final class PortRange implements Closeable {
    private static final int SIZE = 50;
    private static final int LOWEST_PORT = 20_000;
    /** Linux gives outgoing connections the ports from 32,768, and one could take the port of a stopped node. */
    private static final int HIGHEST_PORT = 32_000;

    private final ServerSocket reservation;

    private PortRange(ServerSocket reservation) {
        this.reservation = reservation;
    }

    public static PortRange reserve() throws IOException {
        for (int base = LOWEST_PORT; base < HIGHEST_PORT; base += SIZE) {
            ServerSocket reservation = new ServerSocket();
            try {
                reservation.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), base));
                for (int port = base + 1; port < base + SIZE; port++) {
                    new ServerSocket(port, 1, InetAddress.getLoopbackAddress()).close();
                }
                return new PortRange(reservation);
            } catch (BindException _) {
                reservation.close();
            }
        }
        throw new IOException("no free port range between " + LOWEST_PORT + " and " + HIGHEST_PORT);
    }

    public int firstPort() {
        return reservation.getLocalPort() + 1;
    }

    @Override
    public void close() throws IOException {
        reservation.close();
    }
}
