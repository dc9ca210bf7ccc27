package io.lockstep.runtime.codec;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.Map;
import java.util.UUID;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The formats of types without components. */
final class ScalarFormats {
    private static final Map<Class<?>, Format> FORMATS = Map.ofEntries(
            define(Boolean.class, ByteWriter::writeBoolean, ByteReader::readBoolean),
            define(Byte.class, (output, value) -> output.writeByte(value), ByteReader::readByte),
            define(Short.class, (output, value) -> output.writeShort(value), ByteReader::readShort),
            define(Character.class, (output, value) -> output.writeShort(value), input -> (char) input.readShort()),
            define(Integer.class, (output, value) -> output.writeSignedVarLong(value), input ->
                    (int) input.readSignedVarLong()),
            define(Long.class, ByteWriter::writeSignedVarLong, ByteReader::readSignedVarLong),
            define(
                    Double.class,
                    (output, value) -> output.writeLong(Double.doubleToLongBits(value)),
                    input -> Double.longBitsToDouble(input.readLong())),
            define(String.class, ByteWriter::writeString, ByteReader::readString),
            define(byte[].class, ByteWriter::writeArray, ByteReader::readArray),
            define(int[].class, ScalarFormats::writeInts, ScalarFormats::readInts),
            define(long[].class, ScalarFormats::writeLongs, ScalarFormats::readLongs),
            define(
                    BigDecimal.class,
                    ScalarFormats::writeDecimal,
                    input -> new BigDecimal(new BigInteger(input.readLengthPrefixed()), input.readVarInt())),
            define(UUID.class, ScalarFormats::writeUuid, input -> new UUID(input.readLong(), input.readLong())));

    private ScalarFormats() {}

    static @Nullable Format find(Class<?> type) {
        return FORMATS.get(type);
    }

    private static <T> Map.Entry<Class<?>, Format> define(
            Class<T> type, BiConsumer<ByteWriter, T> writer, Function<ByteReader, T> reader) {
        return Map.entry(type, Format.required(type, writer, reader));
    }

    private static void writeDecimal(ByteWriter output, BigDecimal value) {
        output.writeLengthPrefixed(value.unscaledValue().toByteArray());
        output.writeVarInt(value.scale());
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
        Arrays.setAll(values, _ -> (int) input.readSignedVarLong());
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
        Arrays.setAll(values, _ -> input.readSignedVarLong());
        return values;
    }
}
