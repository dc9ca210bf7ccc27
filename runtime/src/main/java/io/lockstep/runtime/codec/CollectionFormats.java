package io.lockstep.runtime.codec;

import java.lang.reflect.Array;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.RandomAccess;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** The formats of arrays of references, collections and maps: a count, then the elements. */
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

    record ArrayFormat(Class<?> elementType, Format elementFormat) implements Format {
        @Override
        public void writeContent(ValueWriter output, Object value) {
            Object[] array = (Object[]) value;
            output.bytes().writeVarInt(array.length);
            for (Object element : array) {
                elementFormat.write(output, element);
            }
        }

        @Override
        public Object readContent(ByteReader input, int end) {
            @Nullable Object[] array = (Object[]) Array.newInstance(elementType, readCount(input));
            for (int index = 0; index < array.length; index++) {
                array[index] = elementFormat.read(input);
            }
            return array;
        }
    }

    record CollectionFormat(IntFunction<Collection<@Nullable Object>> factory, Format elementFormat) implements Format {
        @Override
        public void writeContent(ValueWriter output, Object value) {
            Collection<?> elements = (Collection<?>) value;
            int count = elements.size();
            output.bytes().writeVarInt(count);
            if (elements instanceof List<?> list && list instanceof RandomAccess) {
                // This method sees so many classes of lists that the JIT would allocate an iterator.
                for (int index = 0; index < count; index++) {
                    elementFormat.write(output, list.get(index));
                }
            } else {
                elements.forEach(element -> elementFormat.write(output, element));
            }
        }

        @Override
        public Object readContent(ByteReader input, int end) {
            int count = readCount(input);
            Collection<@Nullable Object> elements = factory.apply(count);
            for (int index = 0; index < count; index++) {
                elements.add(elementFormat.read(input));
            }
            return elements;
        }
    }

    record MapFormat(Format keyFormat, Format valueFormat) implements Format {
        @Override
        public void writeContent(ValueWriter output, Object value) {
            Map<?, ?> map = (Map<?, ?>) value;
            output.bytes().writeVarInt(map.size());
            map.forEach((key, element) -> {
                keyFormat.write(output, key);
                valueFormat.write(output, element);
            });
        }

        @Override
        public Object readContent(ByteReader input, int end) {
            int count = readCount(input);
            Map<@Nullable Object, @Nullable Object> map = LinkedHashMap.newLinkedHashMap(count);
            for (int index = 0; index < count; index++) {
                map.put(keyFormat.read(input), valueFormat.read(input));
            }
            return map;
        }
    }
}
