package io.lockstep.runtime.codec;

import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Primitives;
import com.google.common.reflect.TypeToken;
import io.lockstep.runtime.Message;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** Selects the format of a Java type. */
final class Formats {
    private static final Map<Type, Format> CACHE = new ConcurrentHashMap<>();

    private Formats() {}

    static Format forType(Type type) {
        // Not computeIfAbsent: creating a format looks up others.
        Format format = CACHE.get(type);
        if (format == null) {
            format = createFormat(type);
            CACHE.put(type, format);
        }
        return format;
    }

    private static Format createFormat(Type type) {
        TypeToken<?> token = TypeToken.of(type);
        Class<?> raw = token.getRawType();
        Format scalar = ScalarFormats.find(Primitives.wrap(raw));
        if (scalar != null) {
            return raw.isPrimitive() ? scalar : scalar.nullable();
        } else if (raw == Object.class) {
            return new SqlValueFormat();
        } else if (raw == Message.class) {
            return new MessageFormat();
        } else if (EncodedAs.class.isAssignableFrom(raw)) {
            return EncodedAsFormat.forClass(raw);
        } else if (raw.isRecord()) {
            return new RecordFormat(raw);
        } else if (raw.isEnum()) {
            return VariantFormats.forEnum(raw).nullable();
        } else if (raw.isSealed()) {
            return VariantFormats.forSealedInterface(raw).nullable();
        } else if (raw.isArray()) {
            Format element = forType(requireNonNull(token.getComponentType()).getType());
            return CollectionFormats.forArray(raw.getComponentType(), element).nullable();
        } else if (raw == List.class) {
            return CollectionFormats.forCollection(ArrayList::new, forArgument(type, 0))
                    .nullable();
        } else if (raw == Set.class) {
            return CollectionFormats.forCollection(LinkedHashSet::newLinkedHashSet, forArgument(type, 0))
                    .nullable();
        } else if (raw == Map.class) {
            return CollectionFormats.forMap(forArgument(type, 0), forArgument(type, 1))
                    .nullable();
        }
        throw new IllegalArgumentException("type " + type.getTypeName() + " has no binary format");
    }

    private static Format forArgument(Type type, int index) {
        return forType(((ParameterizedType) type).getActualTypeArguments()[index]);
    }
}
