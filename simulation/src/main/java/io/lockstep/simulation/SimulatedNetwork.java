package io.lockstep.simulation;

import static com.google.common.base.Preconditions.checkArgument;

import io.lockstep.runtime.Address;
import io.lockstep.runtime.Endpoint;
import io.lockstep.runtime.Message;
import io.lockstep.runtime.PeerAdmission.Introduction;
import io.lockstep.runtime.codec.Codec;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Carries messages between nodes through the codec. A message in transit outlives the process that sent it. */
public final class SimulatedNetwork {
    private static final Codec<Message> CODEC = Codec.of(Message.class);

    private final Simulation simulation;
    private final Set<Link> blockedLinks = new HashSet<>();
    private final Map<Route, FifoChannel> channels = new HashMap<>();
    private final Map<Integer, List<Integer>> peerIdsByReplacedNodeId = new HashMap<>();
    private NetworkConditions conditions = NetworkConditions.HEALTHY;
    private Interceptor interceptor = Interceptor.NONE;
    private long nextEndpointId = 1024;
    private long messageCount;

    private record Link(int senderId, int destinationId) {}

    private record Route(Link link, int senderLane, int destinationLane) {}

    /** Sees each message between two nodes as it is sent. */
    @FunctionalInterface
    public interface Interceptor {
        Interceptor NONE = (sender, destination, message) -> message;

        /** Returns the message to transmit, or null to drop it. */
        @Nullable
        Message intercept(Address sender, Address destination, Message message);
    }

    SimulatedNetwork(Simulation simulation) {
        this.simulation = simulation;
    }

    public void setConditions(NetworkConditions conditions) {
        this.conditions = conditions;
    }

    public void setInterceptor(Interceptor interceptor) {
        this.interceptor = interceptor;
    }

    /** Drops what {@code senderId} sends to {@code destinationId}; the other direction is unaffected. */
    public void blockLink(int senderId, int destinationId) {
        blockedLinks.add(new Link(senderId, destinationId));
    }

    /** Blocks both directions between every node of one side and every node of the other. */
    public void partition(Collection<Integer> firstSide, Collection<Integer> secondSide) {
        for (int first : firstSide) {
            for (int second : secondSide) {
                blockLink(first, second);
                blockLink(second, first);
            }
        }
    }

    /** Makes {@code peerIds} reach the replaced machine of {@code nodeId} instead of the new one, and hear both. */
    public void connectReplacedNode(int nodeId, List<Integer> peerIds) {
        peerIdsByReplacedNodeId.put(nodeId, peerIds);
    }

    /** Unblocks all links. The conditions and the interceptor stay. */
    public void heal() {
        blockedLinks.clear();
    }

    /** Returns how many messages have been sent between nodes. */
    public long messageCount() {
        return messageCount;
    }

    /** Delivers a message at once and without faults, such as one that an interceptor held back. */
    public void deliver(Address sender, Address destination, Message message) {
        SimulatedNode node = simulation.node(destination.nodeId());
        if (node.isRunning()) {
            node.process().endpoints().deliver(sender, destination, message);
        }
    }

    /** Tells the peers that can reach {@code stopped} that it refuses connections, as their probes would. */
    void announceStop(SimulatedNode stopped) {
        int nodeId = stopped.nodeId();

        simulation.schedule(2 * conditions.maxDelay().toNanos(), () -> {
            for (SimulatedNode peer : simulation.listNodes()) {
                if (peer.isRunning()
                        && stopped.isRefusingConnections()
                        && stopped.equals(simulation.node(nodeId))
                        && !blockedLinks.contains(new Link(nodeId, peer.nodeId()))
                        && !blockedLinks.contains(new Link(peer.nodeId(), nodeId))) {
                    peer.process().network().getPeerHealth().recordRefusal(nodeId);
                }
            }
        });
    }

    long allocateEndpointId() {
        return nextEndpointId++;
    }

    private @Nullable SimulatedNode findReplacedNode(int nodeId, int connectedPeerId) {
        return peerIdsByReplacedNodeId.getOrDefault(nodeId, List.of()).contains(connectedPeerId)
                ? simulation.findReplacedNode(nodeId)
                : null;
    }

    void send(SimulatedProcess source, Address sender, Address destination, Message original) {
        messageCount++;
        Link link = new Link(sender.nodeId(), destination.nodeId());
        Message message = interceptor.intercept(sender, destination, original);
        SimulatedNode replacedTarget = findReplacedNode(destination.nodeId(), sender.nodeId());
        boolean isBlocked = source.getNode().equals(simulation.node(sender.nodeId()))
                ? replacedTarget == null && blockedLinks.contains(link)
                : findReplacedNode(sender.nodeId(), destination.nodeId()) == null;
        if (message == null || isBlocked || simulation.drawBoolean(conditions.lossProbability())) {
            return;
        }
        byte[] bytes = CODEC.encode(message);
        checkArgument(bytes.length <= Endpoint.MAX_MESSAGE_BYTES, "%s has %s bytes", message.getClass(), bytes.length);
        simulation.addToTrace(Arrays.hashCode(bytes));
        Introduction introduction = source.network().getAdmission().createIntroduction(destination.nodeId());
        Runnable delivery = () -> {
            SimulatedNode target = replacedTarget != null ? replacedTarget : simulation.node(destination.nodeId());
            if (target.isRunning()) {
                target.process()
                        .endpoints()
                        .deliverIfAdmitted(source.endpoints(), introduction, sender, destination, CODEC.decode(bytes));
            }
        };
        if (simulation.drawBoolean(conditions.reorderProbability())) {
            simulation.schedule(drawDelayNanos(conditions.maxReorderDelay()), delivery);
        } else {
            channels.computeIfAbsent(
                            new Route(link, sender.lane(), destination.lane()), _ -> new FifoChannel(simulation))
                    .schedule(drawDelayNanos(conditions.maxDelay()), delivery);
        }
        if (simulation.drawBoolean(conditions.duplicateProbability())) {
            simulation.schedule(drawDelayNanos(conditions.maxReorderDelay()), delivery);
        }
    }

    private long drawDelayNanos(Duration maximum) {
        return simulation.random().nextLong(maximum.toNanos() / 8, maximum.toNanos() + 1);
    }
}
