package io.lockstep.runtime.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.lockstep.runtime.Message;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import java.util.stream.Stream;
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

    private record Primitives(boolean flag, byte tiny, short small, char letter, int medium, long large, double real) {}

    record Unlisted() implements Message {}

    private static final Schema SCHEMA = new Schema(List.of(
            new TypeSchema(1, Leaf.class.getName(), List.of()),
            new TypeSchema(2, Branch.class.getName(), List.of()),
            new TypeSchema(300, Envelope.class.getName(), List.of())));
    private static final Codec<Message> MESSAGE_CODEC = Codec.of(Message.class, SCHEMA);
    private static final Codec<Tree> TREE_CODEC = Codec.of(Tree.class, SCHEMA);

    private static final Envelope SAMPLE = new Envelope(
            -7,
            new long[] {Long.MIN_VALUE, 0, Long.MAX_VALUE},
            Map.of("crème", new Branch(List.of(new Leaf(new BigDecimal("-12.30")), new Leaf(null)), Color.GREEN)),
            new Object[] {1L, null, true, 2.5, new UUID(1, 2), new byte[] {3}, Arrays.asList("a", null)},
            new Envelope(1, null, null, null, null));

    @Test
    void writesAndReadsTheGoldenBytes() {
        String golden = "826dac020d1703ffffffffffffffffff0100feffffffffffffffff011a01076372c3a86d65110"
                + "20d020801060302fb320203010002013007030002000302010a0440040000000000001205"
                + "00000000000000010000000000000002040600030707020301610008ac020200000000";

        assertThat(HexFormat.of().formatHex(MESSAGE_CODEC.encode(SAMPLE))).isEqualTo(golden);
        assertThat(MESSAGE_CODEC.decode(HexFormat.of().parseHex(golden)))
                .usingRecursiveComparison()
                .isEqualTo(SAMPLE);
    }

    @Test
    void roundTripsExtremePrimitives() {
        Codec<Primitives> codec = Codec.of(Primitives.class);
        for (Primitives value : List.of(
                new Primitives(true, Byte.MIN_VALUE, Short.MIN_VALUE, '\0', Integer.MIN_VALUE, Long.MIN_VALUE, -0.0),
                new Primitives(
                        false,
                        Byte.MAX_VALUE,
                        Short.MAX_VALUE,
                        Character.MAX_VALUE,
                        Integer.MAX_VALUE,
                        Long.MAX_VALUE,
                        0.1))) {
            assertThat(codec.decode(codec.encode(value))).isEqualTo(value);
        }
    }

    @Test
    void roundTripsNestedPrefixesOfEveryWidthInOneBuffer() {
        Random random = new Random(1);
        List<Tree> trees =
                Stream.generate(() -> createTree(random, 4)).limit(300).toList();
        ByteWriter output = new ByteWriter();
        trees.forEach(tree -> TREE_CODEC.write(output, tree));

        ByteReader input = new ByteReader(output.toByteArray());
        trees.forEach(tree -> assertThat(TREE_CODEC.read(input)).isEqualTo(tree));
        assertThat(input.remaining()).isZero();
    }

    @Test
    void writerIsUsableAfterAFailedValue() {
        Tree wide = new Leaf("x".repeat(200));
        ByteWriter output = new ByteWriter();
        assertThatThrownBy(() -> TREE_CODEC.write(output, new Branch(List.of(wide, new Leaf(new Object())), null)))
                .hasMessageContaining("not the type of a SQL value");

        output.reset();
        TREE_CODEC.write(output, wide);

        assertThat(output.toByteArray()).isEqualTo(TREE_CODEC.encode(wide));
    }

    @Test
    void rejectsEveryTruncation() {
        byte[] bytes = MESSAGE_CODEC.encode(SAMPLE);
        for (int length = 0; length < bytes.length; length++) {
            byte[] truncated = Arrays.copyOf(bytes, length);
            assertThatThrownBy(() -> MESSAGE_CODEC.decode(truncated)).isInstanceOf(CodecException.class);
        }
    }

    @Test
    void reportsCorruptBytesOnlyAsCodecException() {
        Random random = new Random(2);
        for (int trial = 0; trial < 5_000; trial++) {
            byte[] bytes = MESSAGE_CODEC.encode(SAMPLE);
            bytes[random.nextInt(bytes.length)] = (byte) random.nextInt();
            Throwable failure = catchThrowable(() -> MESSAGE_CODEC.decode(bytes));
            if (failure != null) {
                assertThat(failure).isInstanceOf(CodecException.class);
            }
        }
    }

    @Test
    void namesTheLineThatANewMessageNeeds() {
        assertThatThrownBy(() -> MESSAGE_CODEC.encode(new Unlisted()))
                .hasMessageMatching("Unlisted has no type id: add the line \"\\d+ io.lockstep.*Unlisted\" to .*");
    }

    /** The leaves have lengths around 128 and 16,384, at which a prefix grows. */
    private static Tree createTree(Random random, int depth) {
        if (depth == 0 || random.nextInt(4) == 0) {
            return new Leaf("x".repeat(List.of(0, 110, 16_360).get(random.nextInt(3)) + random.nextInt(30)));
        }
        return new Branch(
                Stream.generate(() -> createTree(random, depth - 1))
                        .limit(random.nextInt(3))
                        .toList(),
                Color.RED);
    }
}
