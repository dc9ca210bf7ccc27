package io.lockstep.runtime.codec;

/**
 * The binary format of messages and of stored metadata: a version byte, then the value. The {@link Schema} fixes its
 * layout, and docs/formats.md says how a type may change.
 *
 * <p>It supports primitives except {@code float}, {@code Boolean}, {@code Integer}, {@code Long}, {@code Double},
 * {@code String}, {@code BigDecimal}, {@code UUID}, enums, {@code byte[]}, {@code int[]}, {@code long[]}, arrays of
 * references, {@code List}, {@code Set}, {@code Map}, records, {@link EncodedAs} types, messages, sealed interfaces over
 * records, and {@code Object} holding a SQL value. Any reference may be null. Sets and maps keep their iteration order.
 *
 * <p>An added field changes the bytes of every value. So never compare bytes that different releases may have written.
 */
public final class Codec<T> {
    /** Version 2. Version 1 had no such byte, and its first byte never had the high bit. */
    private static final byte VERSION_BYTE = (byte) 0x82;

    private static final Formats FORMATS = new Formats(Schema.load());

    private final Class<T> type;
    private final Formats formats;
    private final Format format;

    private Codec(Class<T> type, Formats formats) {
        this.type = type;
        this.formats = formats;
        this.format = formats.getFormat(type);
    }

    public static <T> Codec<T> of(Class<T> type) {
        return new Codec<>(type, FORMATS);
    }

    /** Returns a codec under another schema than this release's. It shares no compiled code, so keep it. */
    public static <T> Codec<T> of(Class<T> type, Schema schema) {
        return new Codec<>(type, new Formats(schema));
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
        output.writeByte(VERSION_BYTE);
        ValueWriter writer = output.getValueWriter();
        writer.startValue();
        format.write(writer, value);
        writer.finishValue();
    }

    /** Reads a value. After an {@link UnknownTypeException}, {@code input} is at the end of the value too. */
    public T read(ByteReader input) {
        int start = input.position();
        byte firstByte = input.readByte();
        if (firstByte >= 0) {
            input.rewindTo(start);
            return readValue(new ByteReader(Version1Migration.convertValue(input, type, formats.schema())));
        }
        if (firstByte != VERSION_BYTE) {
            throw new CodecException("a %s has the encoding version %d, but this release reads up to version %d"
                    .formatted(type.getSimpleName(), firstByte & 0x7F, VERSION_BYTE & 0x7F));
        }
        try {
            return readValue(input);
        } catch (UnknownTypeException e) {
            input.rewindTo(start + 1);
            Format.skipValue(input);
            throw e;
        }
    }

    private T readValue(ByteReader input) {
        Object value = format.read(input);
        if (value == null) {
            throw new CodecException("expected a " + type.getName() + ", but found null");
        }
        return type.cast(value);
    }
}
