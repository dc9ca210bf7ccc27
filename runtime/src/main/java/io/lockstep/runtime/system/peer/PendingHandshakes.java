package io.lockstep.runtime.system.peer;

import io.lockstep.runtime.system.transport.Sockets;
import io.netty.channel.Channel;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.Set;

/**
 * Bounds the accepted connections that have not authenticated, because a node that cannot open a file stops. At the limit,
 * a new connection replaces the oldest that has sent no preamble. It never replaces a running handshake, so a burst of
 * real peers makes progress.
 */
final class PendingHandshakes {
    private final int maxCount;
    private final SequencedSet<Channel> silentChannels = new LinkedHashSet<>();
    private final Set<Channel> startedChannels = new HashSet<>();

    PendingHandshakes(int maxCount) {
        this.maxCount = maxCount;
    }

    /** Adds the registered {@code channel}, and closes the oldest silent one, possibly itself, beyond {@link #maxCount}. */
    synchronized void addChannel(Channel channel) {
        silentChannels.add(channel);
        channel.closeFuture().addListener(_ -> removeChannel(channel));
        if (silentChannels.size() + startedChannels.size() > maxCount) {
            Sockets.close(silentChannels.removeFirst());
        }
    }

    synchronized void markStarted(Channel channel) {
        if (silentChannels.remove(channel)) {
            startedChannels.add(channel);
        }
    }

    synchronized void removeChannel(Channel channel) {
        silentChannels.remove(channel);
        startedChannels.remove(channel);
    }
}
