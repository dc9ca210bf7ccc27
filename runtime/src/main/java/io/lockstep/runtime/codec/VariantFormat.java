package io.lockstep.runtime.codec;

import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.IdentityHashMap;

/** The format of an interface that records implement: the record's type id, then its fields. */
final class VariantFormat implements Format {
    private final Class<?> type;
    private final Formats formats;

    // The variants used so far. The maps are replaced instead of changed, so that a lookup needs no lock.
    private volatile IdentityHashMap<Class<?>, RecordFormat> variantsByClass = new IdentityHashMap<>();
    private volatile Int2ObjectOpenHashMap<RecordFormat> variantsById = new Int2ObjectOpenHashMap<>();

    VariantFormat(Class<?> type, Formats formats) {
        this.type = type;
        this.formats = formats;
    }

    @Override
    public void writeContent(ValueWriter output, Object value) {
        RecordFormat format = variantsByClass.get(value.getClass());
        if (format == null) {
            format = addVariant(formats.schema().getTypeId(value.getClass()));
        }
        output.bytes().writeVarInt(format.typeId());
        format.writeContent(output, value);
    }

    @Override
    public Object readContent(ByteReader input, int end) {
        int typeId = input.readVarInt();
        RecordFormat format = variantsById.get(typeId);
        return (format == null ? addVariant(typeId) : format).readContent(input, end);
    }

    private synchronized RecordFormat addVariant(int typeId) {
        TypeSchema listed = formats.schema().findType(typeId);
        Class<?> variant = listed == null ? null : Class.forName(type.getModule(), listed.className());
        if (variant == null
                || !type.isAssignableFrom(variant)
                || !(formats.getFormat(variant) instanceof RecordFormat format)) {
            throw new UnknownTypeException("no " + type.getSimpleName() + " has the type id " + typeId);
        }
        var byClass = new IdentityHashMap<>(variantsByClass);
        byClass.put(variant, format);
        variantsByClass = byClass;
        var byId = variantsById.clone();
        byId.put(typeId, format);
        variantsById = byId;
        return format;
    }
}
