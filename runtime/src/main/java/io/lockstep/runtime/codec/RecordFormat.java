package io.lockstep.runtime.codec;

import org.jspecify.annotations.Nullable;

/**
 * The format of a record: its fields, in the order of its {@link TypeSchema}. A primitive is a zigzag varint, and any
 * other field has a {@link Format}. Fields that the writer did not have read as zero or null.
 */
final class RecordFormat implements Format {
    /** The code that {@link RecordCompiler} generates. */
    abstract static class Fields {
        abstract void writeFields(ValueWriter output, Object value);

        abstract Object readFields(ByteReader input, int end);

        static long readNumber(ByteReader input, int end) {
            return input.position() < end ? input.readSignedVarLong() : 0;
        }

        static @Nullable Object readReference(Format format, ByteReader input, int end) {
            return input.position() < end ? format.read(input) : null;
        }

        static void skipReference(ByteReader input, int end) {
            if (input.position() < end) {
                Format.skipValue(input);
            }
        }
    }

    private final Class<?> type;
    private final TypeSchema schema;
    private final int typeId;
    private final Formats formats;

    // Compiled on first use, because a record may contain its own type. It has no state, so a race is harmless.
    private @Nullable Fields fields;

    RecordFormat(Class<?> type, TypeSchema schema, Formats formats) {
        this.type = type;
        this.schema = schema;
        this.typeId = schema.id();
        this.formats = formats;
    }

    Class<?> type() {
        return type;
    }

    int typeId() {
        return typeId;
    }

    @Override
    public void writeContent(ValueWriter output, Object value) {
        getFields().writeFields(output, value);
    }

    @Override
    public Object readContent(ByteReader input, int end) {
        Fields compiled = getFields();
        try {
            return compiled.readFields(input, end);
        } catch (CodecException e) {
            throw e;
        } catch (RuntimeException e) {
            throw new CodecException("invalid " + type.getName(), e);
        }
    }

    private Fields getFields() {
        Fields compiled = fields;
        if (compiled == null) {
            compiled = RecordCompiler.compile(type, schema.members(), formats);
            fields = compiled;
        }
        return compiled;
    }
}
