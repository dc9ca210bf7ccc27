package io.lockstep.runtime.codec;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;

/** The formats of enums and sealed interfaces. A member's tag is the hash of its name, so order does not matter. */
final class VariantFormats {
    private record Variant(int tag, Format format) {}

    private VariantFormats() {}

    static Format forEnum(Class<?> type) {
        Map<Integer, Object> constants =
                Maps.uniqueIndex(Arrays.asList((Object[]) type.getEnumConstants()), VariantFormats::getEnumTag);
        return Format.required(
                Object.class,
                (output, value) -> output.writeInt(getEnumTag(value)),
                input -> readMember(input, constants, type));
    }

    static Format forSealedInterface(Class<?> type) {
        Map<Class<?>, Variant> byClass = new HashMap<>();
        collectVariants(type, "", byClass);
        Map<Integer, Variant> byTag = Maps.uniqueIndex(byClass.values(), Variant::tag);
        return Format.required(
                Object.class,
                (output, value) -> {
                    Class<?> member =
                            value instanceof Enum<?> constant ? constant.getDeclaringClass() : value.getClass();
                    Variant variant = requireNonNull(byClass.get(member));
                    output.writeInt(variant.tag());
                    variant.format().write(output, value);
                },
                input -> requireNonNull(readMember(input, byTag, type).format().read(input)));
    }

    private static void collectVariants(Class<?> type, String namePrefix, Map<Class<?>, Variant> variants) {
        for (Class<?> member : type.getPermittedSubclasses()) {
            String name = namePrefix + member.getSimpleName();
            if (member.isInterface() && member.isSealed()) {
                collectVariants(member, name + ".", variants);
            } else {
                variants.put(member, new Variant(name.hashCode(), Formats.forType(member)));
            }
        }
    }

    private static int getEnumTag(Object constant) {
        return ((Enum<?>) constant).name().hashCode();
    }

    private static <T> T readMember(ByteReader input, Map<Integer, T> members, Class<?> type) {
        int tag = input.readInt();
        T member = members.get(tag);
        if (member == null) {
            throw new CodecException(type.getName() + " has no member with tag " + tag);
        }
        return member;
    }
}
