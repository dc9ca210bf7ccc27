package io.lockstep.runtime.codec;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.Map;
import java.util.UUID;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** The formats of the reference types that contain no other references. */
final class ScalarFormats {
    private interface ContentReader<T> {
        T read(ByteReader input, int length);
    }

    private record ScalarFormat<T>(Class<T> type, BiConsumer<ByteWriter, T> writer, ContentReader<T> reader)
            implements Format {
        @Override
        public void writeContent(ValueWriter output, Object value) {
            writer.accept(output.bytes(), type.cast(value));
        }

        @Override
        public Object readContent(ByteReader input, int end) {
            return reader.read(input, end - input.position());
        }
    }

    private static final Map<Class<?>, Format> FORMATS = Map.ofEntries(
            define(Boolean.class, ByteWriter::writeBoolean, (input, _) -> input.readBoolean()),
            define(Integer.class, (output, value) -> output.writeSignedVarLong(value), (input, _) ->
                    (int) input.readSignedVarLong()),
            define(Long.class, ByteWriter::writeSignedVarLong, (input, _) -> input.readSignedVarLong()),
            define(
                    Double.class,
                    (output, value) -> output.writeLong(Double.doubleToLongBits(value)),
                    (input, _) -> Double.longBitsToDouble(input.readLong())),
            define(
                    String.class,
                    (output, value) -> output.writeBytes(value.getBytes(UTF_8)),
                    (input, length) -> new String(input.array(), input.skip(length), length, UTF_8)),
            define(int[].class, ScalarFormats::writeInts, (input, _) -> readInts(input)),
            define(long[].class, ScalarFormats::writeLongs, (input, _) -> readLongs(input)),
            define(BigDecimal.class, ScalarFormats::writeDecimal, (input, _) -> readDecimal(input)),
            define(UUID.class, ScalarFormats::writeUuid, (input, _) -> new UUID(input.readLong(), input.readLong())),
            Map.entry(byte[].class, new ByteArrayFormat()));

    private ScalarFormats() {}

    static @Nullable Format find(Class<?> type) {
        return FORMATS.get(type);
    }

    private static <T> Map.Entry<Class<?>, Format> define(
            Class<T> type, BiConsumer<ByteWriter, T> writer, ContentReader<T> reader) {
        return Map.entry(type, new ScalarFormat<>(type, writer, reader));
    }

    private static void writeDecimal(ByteWriter output, BigDecimal value) {
        output.writeLengthPrefixed(value.unscaledValue().toByteArray());
        output.writeVarInt(value.scale());
    }

    private static BigDecimal readDecimal(ByteReader input) {
        return new BigDecimal(new BigInteger(input.readLengthPrefixed()), input.readVarInt());
    }

    private static void writeUuid(ByteWriter output, UUID value) {
        output.writeLong(value.getMostSignificantBits());
        output.writeLong(value.getLeastSignificantBits());
    }

    private static void writeInts(ByteWriter output, int[] values) {
        output.writeVarInt(values.length);
        for (int value : values) {
            output.writeSignedVarLong(value);
        }
    }

    private static int[] readInts(ByteReader input) {
        int[] values = new int[CollectionFormats.readCount(input)];
        for (int index = 0; index < values.length; index++) {
            values[index] = (int) input.readSignedVarLong();
        }
        return values;
    }

    private static void writeLongs(ByteWriter output, long[] values) {
        output.writeVarInt(values.length);
        for (long value : values) {
            output.writeSignedVarLong(value);
        }
    }

    private static long[] readLongs(ByteReader input) {
        long[] values = new long[CollectionFormats.readCount(input)];
        for (int index = 0; index < values.length; index++) {
            values[index] = input.readSignedVarLong();
        }
        return values;
    }
}
