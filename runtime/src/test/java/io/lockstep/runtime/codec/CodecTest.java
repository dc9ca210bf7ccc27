package io.lockstep.runtime.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lockstep.runtime.Message;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class CodecTest {
    enum Color {
        RED,
        GREEN
    }

    sealed interface Tree {}

    record Leaf(Object value) implements Tree {}

    record Branch(List<Tree> children, Color color) implements Tree {}

    record Envelope(int id, long[] positions, Map<String, Tree> trees, Object[] row, Message inner)
            implements Message {}

    record Original(int id) {}

    record Extended(int id, long count, String name) {}

    private static final Envelope SAMPLE = new Envelope(
            -7,
            new long[] {Long.MIN_VALUE, 0, Long.MAX_VALUE},
            Map.of("crème", new Branch(List.of(new Leaf(new BigDecimal("-12.30")), new Leaf(null)), Color.GREEN)),
            new Object[] {1L, null, true, 2.5, new UUID(1, 2), new byte[] {3}, Arrays.asList("a", null)},
            new Envelope(1, null, null, null, null));

    @Test
    void roundTripsNestedMessages() {
        Codec<Message> codec = Codec.of(Message.class);
        assertThat(codec.decode(codec.encode(SAMPLE)))
                .usingRecursiveComparison()
                .isEqualTo(SAMPLE);
    }

    @Test
    void decodesAppendedComponentsAsDefaults() {
        byte[] stored = Codec.of(Original.class).encode(new Original(5));
        assertThat(Codec.of(Extended.class).decode(stored)).isEqualTo(new Extended(5, 0, null));
    }

    @Test
    void rejectsComponentsOfNewerVersion() {
        byte[] stored = Codec.of(Extended.class).encode(new Extended(5, 1, "x"));
        assertThatThrownBy(() -> Codec.of(Original.class).decode(stored)).hasMessageContaining("newer version");
    }

    @Test
    void rejectsEveryTruncation() {
        Codec<Message> codec = Codec.of(Message.class);
        byte[] bytes = codec.encode(SAMPLE);
        for (int length = 0; length < bytes.length; length++) {
            byte[] truncated = Arrays.copyOf(bytes, length);
            assertThatThrownBy(() -> codec.decode(truncated)).isInstanceOf(CodecException.class);
        }
    }
}
