package io.lockstep.runtime.system.peer;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.lockstep.runtime.PeerHealth;
import io.lockstep.runtime.system.transport.Sockets;
import io.lockstep.runtime.system.transport.SystemEventLoop;
import io.netty.channel.Channel;
import io.netty.channel.ConnectTimeoutException;
import java.net.ConnectException;
import java.net.InetSocketAddress;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Finds out whether a connection has closed because the peer's process has ended, and records that in {@link PeerHealth}. */
final class StopDetector {
    /** An exiting process may close its listener after its connections. */
    private static final int PROBE_COUNT = 3;

    private static final long PROBE_INTERVAL_NANOS = MILLISECONDS.toNanos(20);
    private static final int CONNECT_TIMEOUT_MILLIS = 500;

    private final Set<Integer> probedNodeIds = ConcurrentHashMap.newKeySet();
    private final PeerNetwork network;

    StopDetector(PeerNetwork network) {
        this.network = network;
    }

    /** Thread-safe. */
    void onConnectionClosed(int peerId) {
        String peerAddress = network.findPeerAddress(peerId);
        SystemEventLoop loop = network.loop(0);
        if (peerAddress != null && probedNodeIds.add(peerId)) {
            var _ = network.getResolver().resolveAddress(peerAddress).whenComplete((resolved, failure) -> {
                if (failure == null) {
                    loop.execute(() -> sendProbe(loop, peerId, resolved, PROBE_COUNT));
                } else {
                    probedNodeIds.remove(peerId);
                }
            });
        }
    }

    /** Takes the outcome of any attempt to connect to {@code peerId}. Thread-safe. */
    void onConnectFinished(int peerId, @Nullable Throwable failure) {
        if (failure instanceof ConnectException && !(failure instanceof ConnectTimeoutException)) {
            network.getPeerHealth().recordRefusal(peerId);
        }
    }

    private void sendProbe(SystemEventLoop loop, int peerId, InetSocketAddress address, int remainingCount) {
        Channel probe = Sockets.createChannel();
        probe.config().setConnectTimeoutMillis(CONNECT_TIMEOUT_MILLIS);
        loop.io()
                .register(probe)
                .addListener(_ -> probe.connect(address).addListener(connected -> {
                    Sockets.close(probe);
                    onConnectFinished(peerId, connected.cause());
                    if (remainingCount > 1 && !network.getPeerHealth().isStopped(peerId)) {
                        loop.schedule(PROBE_INTERVAL_NANOS, () -> sendProbe(loop, peerId, address, remainingCount - 1));
                    } else {
                        probedNodeIds.remove(peerId);
                    }
                }));
    }
}
