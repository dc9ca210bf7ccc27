package io.lockstep.runtime.codec;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.UUID;

/** The format of a component declared as {@code Object}: a type tag, then the content of the value. */
final class SqlValueFormat implements Format {
    /** A tag is an index in this list, so entries may only be appended. */
    private static final List<Class<?>> TYPES = List.of(
            Long.class,
            String.class,
            Boolean.class,
            BigDecimal.class,
            Double.class,
            UUID.class,
            byte[].class,
            List.class);

    static final Format INSTANCE = new SqlValueFormat();

    private final Format[] formats = TYPES.stream()
            .map(type -> Objects.requireNonNullElseGet(
                    ScalarFormats.find(type), () -> new CollectionFormats.CollectionFormat(ArrayList::new, this)))
            .toArray(Format[]::new);

    private SqlValueFormat() {}

    @Override
    public void writeContent(ValueWriter output, Object value) {
        for (int tag = 0; tag < formats.length; tag++) {
            if (TYPES.get(tag).isInstance(value)) {
                output.bytes().writeByte(tag);
                formats[tag].writeContent(output, value);
                return;
            }
        }
        throw new IllegalArgumentException(value.getClass().getName() + " is not the type of a SQL value");
    }

    @Override
    public Object readContent(ByteReader input, int end) {
        int tag = input.readByte();
        if (tag < 0 || tag >= formats.length) {
            throw new UnknownTypeException("no type of SQL value has the tag " + tag);
        }
        return formats[tag].readContent(input, end);
    }
}
