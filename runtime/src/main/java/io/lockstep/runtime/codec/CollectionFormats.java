package io.lockstep.runtime.codec;

import java.lang.reflect.Array;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** The formats of arrays, collections and maps: a count, then the elements. */
final class CollectionFormats {
    private CollectionFormats() {}

    /** Reads an element count. Each element takes at least a byte, which bounds what corrupt input can allocate. */
    static int readCount(ByteReader input) {
        int count = input.readVarInt();
        if (count < 0 || count > input.remaining()) {
            throw new CodecException(
                    "element count " + count + " exceeds the " + input.remaining() + " remaining bytes");
        }
        return count;
    }

    static Format forArray(Class<?> elementType, Format element) {
        return Format.required(
                Object.class,
                (output, array) -> {
                    int length = Array.getLength(array);
                    output.writeVarInt(length);
                    for (int i = 0; i < length; i++) {
                        // Array.get and Array.set are native calls.
                        element.write(
                                output, array instanceof Object[] references ? references[i] : Array.get(array, i));
                    }
                },
                input -> {
                    int length = readCount(input);
                    Object array = Array.newInstance(elementType, length);
                    for (int i = 0; i < length; i++) {
                        if (array instanceof Object[] references) {
                            references[i] = element.read(input);
                        } else {
                            Array.set(array, i, element.read(input));
                        }
                    }
                    return array;
                });
    }

    static Format forCollection(IntFunction<Collection<@Nullable Object>> factory, Format element) {
        return Format.required(
                Object.class,
                (output, value) -> {
                    Collection<?> items = (Collection<?>) value;
                    output.writeVarInt(items.size());
                    for (Object item : items) {
                        element.write(output, item);
                    }
                },
                input -> {
                    int count = readCount(input);
                    Collection<@Nullable Object> items = factory.apply(count);
                    for (int i = 0; i < count; i++) {
                        items.add(element.read(input));
                    }
                    return items;
                });
    }

    static Format forMap(Format keyFormat, Format valueFormat) {
        return Format.required(
                Object.class,
                (output, value) -> {
                    Map<?, ?> map = (Map<?, ?>) value;
                    output.writeVarInt(map.size());
                    map.forEach((key, item) -> {
                        keyFormat.write(output, key);
                        valueFormat.write(output, item);
                    });
                },
                input -> {
                    int count = readCount(input);
                    Map<@Nullable Object, @Nullable Object> map = LinkedHashMap.newLinkedHashMap(count);
                    for (int i = 0; i < count; i++) {
                        map.put(keyFormat.read(input), valueFormat.read(input));
                    }
                    return map;
                });
    }
}
