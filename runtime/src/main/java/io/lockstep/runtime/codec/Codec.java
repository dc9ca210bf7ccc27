package io.lockstep.runtime.codec;

import static java.util.Objects.requireNonNull;

/**
 * The binary format of messages and of stored metadata, derived from Java types.
 *
 * <p>It supports primitives and their boxes, {@code String}, {@code BigDecimal}, {@code UUID}, enums, arrays,
 * {@code List}, {@code Set}, {@code Map}, records, {@link EncodedAs} classes, sealed interfaces over these, and
 * {@code Object} holding a SQL value. Any reference may be null. Sets and maps keep their iteration order.
 *
 * <p>Stored bytes stay readable if a record gains components at its end (they decode as null or zero), or if a sealed
 * interface or an enum gains members. The simple names of members are part of the format.
 */
public final class Codec<T> {
    private final Class<T> type;
    private final Format format;

    private Codec(Class<T> type) {
        this.type = type;
        this.format = Formats.forType(type);
    }

    public static <T> Codec<T> of(Class<T> type) {
        return new Codec<>(type);
    }

    public byte[] encode(T value) {
        ByteWriter output = new ByteWriter();
        write(output, value);
        return output.toByteArray();
    }

    public T decode(byte[] bytes) {
        return read(new ByteReader(bytes));
    }

    public void write(ByteWriter output, T value) {
        format.write(output, value);
    }

    public T read(ByteReader input) {
        return type.cast(requireNonNull(format.read(input)));
    }
}
