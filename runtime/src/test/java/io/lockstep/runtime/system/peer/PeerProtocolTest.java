package io.lockstep.runtime.system.peer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lockstep.runtime.Address;
import io.lockstep.runtime.Message;
import io.lockstep.runtime.codec.ByteWriter;
import org.junit.jupiter.api.Test;

class PeerProtocolTest {
    private static final Address ADDRESS = new Address(1, 2, 3);

    record Value(Object value) implements Message {}

    @Test
    void messageThatCannotBeEncodedLeavesTheFrameUnchanged() {
        ByteWriter frame = new ByteWriter();
        PeerProtocol.writeMessage(frame, ADDRESS, ADDRESS, new Value(1L));
        byte[] expected = frame.toByteArray();

        assertThatThrownBy(() -> PeerProtocol.writeMessage(frame, ADDRESS, ADDRESS, new Value(new Object())))
                .hasMessageContaining("not the type of a SQL value");

        assertThat(frame.toByteArray()).isEqualTo(expected);
    }
}
