package io.lockstep.runtime.codec;

/** The format of an interface that records implement: the record's type id, then its fields. */
record VariantFormat(Class<?> type, Formats formats) implements Format {
    @Override
    public void writeContent(ValueWriter output, Object value) {
        RecordFormat format = formats.getVariant(value.getClass());
        output.bytes().writeVarInt(format.typeId());
        format.writeContent(output, value);
    }

    @Override
    public Object readContent(ByteReader input, int end) {
        RecordFormat format = formats.getVariant(input.readVarInt());
        if (!type.isAssignableFrom(format.type())) {
            throw new CodecException("expected a " + type.getName() + ", but found a "
                    + format.type().getName());
        }
        return format.readContent(input, end);
    }
}
