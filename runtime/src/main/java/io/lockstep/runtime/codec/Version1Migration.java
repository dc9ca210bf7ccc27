package io.lockstep.runtime.codec;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import com.google.common.reflect.TypeToken;
import io.lockstep.runtime.codec.TypeSchema.Member;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Converts a value that release 0.3.0 stored to the present encoding. It works from a frozen description of that
 * release's types, and uses none of today's classes: only the type ids and the positions of members connect the two.
 *
 * <p>In version 1, a record starts with its field count plus one, and other references with a presence flag. An enum
 * constant or a member of an interface is the hash of its name.
 */
final class Version1Migration {
    private static final Schema STORED_TYPES = Schema.loadVersion1();

    /** The tag of a SQL value is an index in this list plus one. The next tag is that of an array. */
    private static final List<Class<?>> SQL_TYPES =
            List.of(Long.class, String.class, Boolean.class, BigDecimal.class, Double.class, UUID.class, byte[].class);

    private static final Map<String, Class<?>> SCALAR_TYPES = Maps.uniqueIndex(
            List.of(Integer.class, Long.class, String.class, UUID.class, byte[].class, int[].class, long[].class),
            Class::getSimpleName);

    private final ByteReader input;
    private final ValueWriter output = new ValueWriter(new ByteWriter());

    private Version1Migration(ByteReader input) {
        this.input = input;
    }

    /** Reads a value of what is now {@code type}, and returns its present encoding without the version byte. */
    static byte[] convertValue(ByteReader input, Class<?> type, Schema schema) {
        Version1Migration migration = new Version1Migration(input);
        migration.convertField(getStoredTypeName(type, schema));
        migration.output.finishValue();
        return migration.output.bytes().toByteArray();
    }

    private static String getStoredTypeName(Class<?> type, Schema schema) {
        if (type.isArray()) {
            return "List<" + getStoredTypeName(type.getComponentType(), schema) + ">";
        } else if (EncodedAs.class.isAssignableFrom(type)) {
            return getStoredTypeName(TypeToken.of(EncodedAs.getFormType(type)).getRawType(), schema);
        } else if (type.isInterface()) {
            // No other interface was stored as an outermost value.
            return "interface:ControllerEntry";
        }
        TypeSchema stored = STORED_TYPES.findType(schema.getTypeId(type));
        if (stored == null) {
            throw new CodecException("a %s has no version byte, but release 0.3.0 stored no type with its id %d"
                    .formatted(type.getName(), schema.getTypeId(type)));
        }
        return stored.className();
    }

    private void convertField(String typeName) {
        switch (typeName) {
            case "boolean" -> output.writeNumber(input.readByte());
            case "int", "long" -> output.writeNumber(input.readSignedVarLong());
            case "double" -> output.writeNumber(input.readLong());
            case "Object" -> SqlValueFormat.INSTANCE.write(output, readSqlValue());
            default -> {
                int header = input.readVarInt();
                if (header == 0) {
                    output.writeNull();
                } else {
                    long mark = output.beginContent();
                    convertContent(typeName, header);
                    output.endContent(mark);
                }
            }
        }
    }

    private void convertContent(String typeName, int header) {
        Class<?> scalarType = SCALAR_TYPES.get(typeName);
        if (scalarType != null) {
            requireNonNull(ScalarFormats.find(scalarType)).writeContent(output, readScalar(scalarType));
        } else if (typeName.endsWith(">")) {
            String arguments = typeName.substring(typeName.indexOf('<') + 1, typeName.length() - 1);
            convertElements(arguments.split(",", typeName.startsWith("Map<") ? 2 : 1));
        } else if (typeName.startsWith("enum:")) {
            output.bytes().writeVarInt(readMemberIndex(getStoredType(typeName)));
        } else if (typeName.startsWith("interface:")) {
            TypeSchema type = getStoredType(typeName);
            TypeSchema variant =
                    getStoredType(type.members().get(readMemberIndex(type)).typeName());
            output.bytes().writeVarInt(variant.id());
            convertRecord(variant, input.readVarInt() - 1);
        } else {
            convertRecord(getStoredType(typeName), header - 1);
        }
    }

    private void convertElements(String[] typeNames) {
        int count = CollectionFormats.readCount(input);
        output.bytes().writeVarInt(count);
        for (int index = 0; index < count; index++) {
            for (String typeName : typeNames) {
                convertField(typeName);
            }
        }
    }

    private void convertRecord(TypeSchema type, int fieldCount) {
        if (fieldCount < 0 || fieldCount > type.members().size()) {
            throw new CodecException("a %s has %d fields, but release 0.3.0 stored at most %d"
                    .formatted(type.className(), fieldCount, type.members().size()));
        }
        for (Member field : type.members().subList(0, fieldCount)) {
            convertField(field.typeName());
        }
    }

    private int readMemberIndex(TypeSchema type) {
        int tag = input.readInt();
        for (int index = 0; index < type.members().size(); index++) {
            if (type.members().get(index).name().hashCode() == tag) {
                return index;
            }
        }
        throw new CodecException(type.className() + " of release 0.3.0 has no member with the tag " + tag);
    }

    private @Nullable Object readSqlValue() {
        int tag = input.readByte();
        if (tag < 0 || tag > SQL_TYPES.size() + 1) {
            throw new CodecException("no type of SQL value has the tag " + tag);
        } else if (tag <= SQL_TYPES.size()) {
            return tag == 0 ? null : readScalar(SQL_TYPES.get(tag - 1));
        }
        List<@Nullable Object> elements = new ArrayList<>();
        for (int count = CollectionFormats.readCount(input); count > 0; count--) {
            elements.add(readSqlValue());
        }
        return elements;
    }

    private Object readScalar(Class<?> type) {
        if (type == String.class) {
            return input.readString();
        } else if (type == byte[].class) {
            return input.readLengthPrefixed();
        }
        // The content of the other types is unchanged, and delimits itself.
        return requireNonNull(ScalarFormats.find(type)).readContent(input, input.position());
    }

    private static TypeSchema getStoredType(String name) {
        return requireNonNull(STORED_TYPES.findType(name), name);
    }
}
