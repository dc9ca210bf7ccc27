package io.lockstep.runtime.system.peer;

import com.google.common.util.concurrent.RateLimiter;
import io.lockstep.runtime.AbstractNetwork;
import io.lockstep.runtime.Address;
import io.lockstep.runtime.Message;
import io.lockstep.runtime.PeerAdmission.Introduction;
import io.lockstep.runtime.SharedLinkMessage;
import io.lockstep.runtime.memory.LargeArrays;
import io.lockstep.runtime.system.transport.Sockets;
import io.lockstep.runtime.system.transport.SystemEventLoop;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.netty.channel.Channel;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import javax.net.ssl.SSLParameters;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Routes messages to local endpoints by reference, and to other nodes over TCP. */
public final class PeerNetwork extends AbstractNetwork {
    private static final Logger LOG = LoggerFactory.getLogger(PeerNetwork.class);

    record Metrics(Counter sentFrames, Counter sentBytes, Counter droppedMessages) {}

    private record AdmittedPeer(int nodeId, String address, Introduction introduction) {}

    private final PeerSettings settings;
    private final List<SystemEventLoop> loops;
    private final Executor handshakeExecutor;
    private final Metrics metrics;
    private final LargeArrays largeArrays;
    private final AddressResolver resolver = new AddressResolver();
    private final StopDetector stopDetector = new StopDetector(this);
    private final Map<Integer, String> peerAddresses = new ConcurrentHashMap<>();
    private final Map<Channel, AdmittedPeer> admittedPeers = new ConcurrentHashMap<>();
    private final AtomicBoolean isAdmissionCheckScheduled = new AtomicBoolean();
    /** By the index of the loop that owns them, then by peer and lane. */
    private final List<Long2ObjectMap<PeerLink>> links = new ArrayList<>();

    private final AtomicLong nextEphemeralId = new AtomicLong(new SecureRandom().nextLong(1L << 32, 1L << 55));
    private final RateLimiter rejectionLogLimiter = RateLimiter.create(0.2);

    public PeerNetwork(
            PeerSettings settings,
            List<SystemEventLoop> loops,
            Executor handshakeExecutor,
            MeterRegistry registry,
            LargeArrays largeArrays) {
        super(settings.nodeId());
        this.largeArrays = largeArrays;
        this.settings = settings;
        this.loops = loops;
        this.handshakeExecutor = handshakeExecutor;
        this.metrics = new Metrics(
                registry.counter("lockstep.peer.sent.frames"),
                registry.counter("lockstep.peer.sent.bytes"),
                registry.counter("lockstep.peer.dropped.messages"));
        loops.forEach(_ -> links.add(new Long2ObjectOpenHashMap<>()));
        getAdmission().setChangeListener(this::scheduleAdmissionCheck);
        getAdmission().setMoveListener(this::redirectPeer);
    }

    public PeerSettings settings() {
        return settings;
    }

    /** Accepts connections from peers, of which {@code maxHandshakeCount} may be unauthenticated, and returns the bound address. */
    public InetSocketAddress listen(InetSocketAddress address, int maxHandshakeCount) throws IOException {
        if (!address.getAddress().isLoopbackAddress()) {
            // Deriving the certificate takes long enough to cause elections if it ran on a loop.
            settings.secret().tlsContexts();
        }
        PendingHandshakes handshakes = new PendingHandshakes(maxHandshakeCount);
        return Sockets.listen(
                loops.getFirst(),
                address,
                Integer.MAX_VALUE,
                (channel, _) -> PeerAcceptor.accept(this, channel, handshakes));
    }

    LargeArrays largeArrays() {
        return largeArrays;
    }

    Metrics metrics() {
        return metrics;
    }

    @Override
    public SystemEventLoop loop(int lane) {
        return loops.get(lane % loops.size());
    }

    @Override
    protected long allocateEndpointId() {
        return nextEphemeralId.getAndIncrement();
    }

    @Override
    public void setPeerAddress(int nodeId, String hostAndPort) {
        peerAddresses.put(nodeId, hostAndPort);
    }

    @Override
    public void redirectPeer(int nodeId, String hostAndPort) {
        setPeerAddress(nodeId, hostAndPort);
        loop(0).execute(() -> admittedPeers.forEach((channel, peer) -> {
            if (peer.nodeId() == nodeId && !peer.address().equals(hostAndPort)) {
                Sockets.close(channel);
            }
        }));
    }

    /** Starts TLS on {@code channel}. The signatures and the key agreement run outside its event loop. */
    void startTls(Channel channel, SslContext context) {
        SslHandler handler = context.newHandler(channel.alloc(), handshakeExecutor);
        // PeerProtocol.HANDSHAKE_TIMEOUT_NANOS covers it.
        handler.setHandshakeTimeoutMillis(0);
        // By default a dialer also generates a P-256 key, on the event loop.
        SSLParameters parameters = handler.engine().getSSLParameters();
        parameters.setNamedGroups(new String[] {"x25519"});
        handler.engine().setSSLParameters(parameters);
        channel.pipeline().addFirst(handler);
    }

    @Nullable
    String findPeerAddress(int nodeId) {
        return peerAddresses.get(nodeId);
    }

    /** Offers {@code accepted}, which has carried its first message, to the link for the replies to that message. */
    void offerChannel(Channel accepted, String dialerAddress, Address sender, Address destination) {
        if (loop(destination.lane()).isCurrentThread()) {
            getLink(/* localAddress= */ destination, sender.nodeId(), sender.lane())
                    .offerChannel(accepted, dialerAddress);
        }
    }

    StopDetector getStopDetector() {
        return stopDetector;
    }

    AddressResolver getResolver() {
        return resolver;
    }

    void deliver(Address sender, Address destination, Message message) {
        SystemEventLoop loop = loop(destination.lane());
        if (loop.isCurrentThread()) {
            loop.runGuarded(() -> dispatch(sender, destination, message));
        } else {
            loop.execute(() -> dispatch(sender, destination, message));
        }
    }

    /** Closes {@code channel} if {@link #getAdmission} refuses its peer, now or later. Returns whether it stays open. */
    boolean tryAdmitPeer(
            Channel channel, int peerId, String peerAddress, Introduction introduction, boolean isAtKnownAddress) {
        getAdmission().receiveIntroduction(peerId, introduction, isAtKnownAddress);
        AdmittedPeer peer = new AdmittedPeer(peerId, peerAddress, introduction);
        admittedPeers.put(channel, peer);
        channel.closeFuture().addListener(_ -> admittedPeers.remove(channel));
        if (!checkAdmission(channel, peer)) {
            return false;
        }
        getPeerHealth().recordConnection(peerId);
        channel.closeFuture().addListener(_ -> stopDetector.onConnectionClosed(peerId));
        return true;
    }

    private boolean checkAdmission(Channel channel, AdmittedPeer peer) {
        String reason = getAdmission().findRefusalReason(peer.nodeId(), peer.introduction());
        if (reason != null) {
            rejectConnection(channel, new IllegalStateException(reason));
        }
        return reason == null;
    }

    private void scheduleAdmissionCheck() {
        if (!isAdmissionCheckScheduled.getAndSet(true)) {
            loop(0).execute(() -> {
                isAdmissionCheckScheduled.set(false);
                admittedPeers.forEach(this::checkAdmission);
            });
        }
    }

    void rejectConnection(Channel channel, Throwable cause) {
        if (rejectionLogLimiter.tryAcquire()) {
            LOG.warn(
                    "Closing the peer connection from {}: {}",
                    channel.remoteAddress(),
                    cause.getMessage(),
                    cause.getCause());
        }
        Sockets.close(channel);
    }

    @Override
    protected void sendToPeer(Address sender, Address destination, Message message) {
        int linkLane = message instanceof SharedLinkMessage shared ? shared.getLinkLane() : destination.lane();
        getLink(sender, destination.nodeId(), linkLane).send(sender, destination, message);
    }

    /** Lanes that share a loop here share a link. A peer with another loop count hands messages over itself. */
    private PeerLink getLink(Address localAddress, int peerId, int peerLane) {
        int lane = peerLane % loops.size();
        long key = (long) peerId * loops.size() + lane;
        Long2ObjectMap<PeerLink> ownLinks = links.get(localAddress.lane() % loops.size());
        PeerLink link = ownLinks.get(key);
        if (link == null) {
            link = new PeerLink(this, loop(localAddress.lane()), peerId, lane);
            ownLinks.put(key, link);
        }
        return link;
    }
}
