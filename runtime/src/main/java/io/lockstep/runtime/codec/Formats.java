package io.lockstep.runtime.codec;

import static java.util.Objects.requireNonNull;

import com.google.common.reflect.TypeToken;
import io.lockstep.runtime.Message;
import io.lockstep.runtime.codec.CollectionFormats.ArrayFormat;
import io.lockstep.runtime.codec.CollectionFormats.CollectionFormat;
import io.lockstep.runtime.codec.CollectionFormats.MapFormat;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** The formats of Java types under one {@link Schema}. Thread-safe. */
final class Formats {
    private final Schema schema;
    private final Map<Type, Format> formatsByType = new ConcurrentHashMap<>();

    Formats(Schema schema) {
        this.schema = schema;
    }

    Schema schema() {
        return schema;
    }

    Format getFormat(Type type) {
        // Not computeIfAbsent: creating a format looks up others.
        Format format = formatsByType.get(type);
        if (format == null) {
            format = createFormat(type);
            formatsByType.put(type, format);
        }
        return format;
    }

    private Format createFormat(Type type) {
        TypeToken<?> token = TypeToken.of(type);
        Class<?> raw = token.getRawType();
        Format scalar = ScalarFormats.find(raw);
        if (scalar != null) {
            return scalar;
        } else if (raw == Object.class) {
            return SqlValueFormat.INSTANCE;
        } else if (EncodedAs.class.isAssignableFrom(raw)) {
            return EncodedAsFormat.create(raw, this);
        } else if (raw.isRecord()) {
            return new RecordFormat(raw, schema.describeType(raw), this);
        } else if (raw.isEnum()) {
            return new EnumFormat(raw, schema.describeType(raw).members());
        } else if (raw.isInterface() && (raw.isSealed() || Message.class.isAssignableFrom(raw))) {
            return new VariantFormat(raw, this);
        } else if (raw.isArray()) {
            return new ArrayFormat(
                    raw.getComponentType(),
                    getFormat(requireNonNull(token.getComponentType()).getType()));
        } else if (raw == List.class) {
            return new CollectionFormat(ArrayList::new, getArgumentFormat(type, 0));
        } else if (raw == Set.class) {
            return new CollectionFormat(LinkedHashSet::newLinkedHashSet, getArgumentFormat(type, 0));
        } else if (raw == Map.class) {
            return new MapFormat(getArgumentFormat(type, 0), getArgumentFormat(type, 1));
        }
        throw new IllegalArgumentException("type " + type.getTypeName() + " has no binary format");
    }

    private Format getArgumentFormat(Type type, int index) {
        return getFormat(((ParameterizedType) type).getActualTypeArguments()[index]);
    }
}
