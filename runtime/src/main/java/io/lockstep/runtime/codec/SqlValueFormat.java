package io.lockstep.runtime.codec;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** The format of a component declared as {@code Object}: a type tag (zero for null), then the value. */
final class SqlValueFormat implements Format {
    /** A tag is an index in this list plus one, so entries may only be appended. */
    private static final List<Class<?>> TYPES = List.of(
            Long.class,
            String.class,
            Boolean.class,
            BigDecimal.class,
            Double.class,
            UUID.class,
            byte[].class,
            List.class);

    private final Format[] formats = TYPES.stream()
            .map(type -> Objects.requireNonNullElseGet(
                    ScalarFormats.find(type), () -> CollectionFormats.forCollection(ArrayList::new, this)))
            .toArray(Format[]::new);

    @Override
    public void write(ByteWriter output, @Nullable Object value) {
        if (value == null) {
            output.writeByte(0);
            return;
        }
        for (int i = 0; i < formats.length; i++) {
            if (TYPES.get(i).isInstance(value)) {
                output.writeByte(i + 1);
                formats[i].write(output, value);
                return;
            }
        }
        throw new IllegalArgumentException(value.getClass().getName() + " is not the type of a SQL value");
    }

    @Override
    public @Nullable Object read(ByteReader input) {
        int tag = input.readByte();
        if (tag < 0 || tag > formats.length) {
            throw new CodecException("unknown SQL value tag " + tag);
        }
        return tag == 0 ? null : formats[tag - 1].read(input);
    }
}
