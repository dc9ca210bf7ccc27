package io.lockstep.runtime.codec;

import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Encodes the values of one Java type. */
interface Format {
    void write(ByteWriter output, @Nullable Object value);

    @Nullable
    Object read(ByteReader input);

    /** Returns the format of a type that has no null. */
    static <T> Format required(Class<T> type, BiConsumer<ByteWriter, T> writer, Function<ByteReader, T> reader) {
        return new Required<>(type, writer, reader);
    }

    /** Returns this format preceded by a presence flag. */
    default Format nullable() {
        return new Flagged(this);
    }

    // These are records because the JIT treats the fields of a constant record as constants.

    record Required<T>(Class<T> type, BiConsumer<ByteWriter, T> writer, Function<ByteReader, T> reader)
            implements Format {
        @Override
        public void write(ByteWriter output, @Nullable Object value) {
            writer.accept(output, type.cast(value));
        }

        @Override
        public Object read(ByteReader input) {
            return reader.apply(input);
        }
    }

    record Flagged(Format present) implements Format {
        @Override
        public void write(ByteWriter output, @Nullable Object value) {
            output.writeBoolean(value != null);
            if (value != null) {
                present.write(output, value);
            }
        }

        @Override
        public @Nullable Object read(ByteReader input) {
            return input.readBoolean() ? present.read(input) : null;
        }
    }
}
