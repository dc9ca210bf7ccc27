package io.lockstep.runtime.system.peer;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.Channel;
import io.netty.channel.embedded.EmbeddedChannel;
import org.junit.jupiter.api.Test;

class PendingHandshakesTest {
    private final PendingHandshakes handshakes = new PendingHandshakes(1);

    @Test
    void newConnectionNeverReplacesARunningHandshake() {
        Channel running = addChannel();
        handshakes.markStarted(running);

        assertThat(addChannel().isOpen()).isFalse();
        assertThat(running.isOpen()).isTrue();
    }

    @Test
    void closedAndAuthenticatedConnectionsDoNotCount() {
        Channel closed = addChannel();
        handshakes.markStarted(closed);
        closed.close().syncUninterruptibly();
        Channel authenticated = addChannel();
        handshakes.markStarted(authenticated);
        handshakes.removeChannel(authenticated);

        assertThat(addChannel().isOpen()).isTrue();
        assertThat(authenticated.isOpen()).isTrue();
    }

    private Channel addChannel() {
        Channel channel = new EmbeddedChannel();
        handshakes.addChannel(channel);
        return channel;
    }
}
