package io.lockstep.runtime.codec;

import static com.google.common.base.Preconditions.checkState;
import static java.util.stream.Collectors.joining;

import com.google.common.collect.Lists;
import com.google.common.primitives.Primitives;
import com.google.common.reflect.TypeToken;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.util.List;
import java.util.stream.Stream;

/**
 * The entry of a record or an enum in the {@link Schema}.
 *
 * @param members the fields in the order of the bytes, or the constants in the order of their numbers
 */
public record TypeSchema(int id, String className, List<Member> members) {
    /**
     * A field, or an enum constant, whose {@code typeName} is empty.
     *
     * @param isRemoved whether the class no longer has it. It keeps its position
     */
    public record Member(String typeName, String name, boolean isRemoved) {
        static final String REMOVED_KEYWORD = "removed";

        boolean isPrimitive() {
            return Primitives.allPrimitiveTypes().stream()
                    .anyMatch(type -> type.getName().equals(typeName));
        }

        @Override
        public String toString() {
            return (isRemoved ? REMOVED_KEYWORD + " " : "") + (typeName + " " + name).strip();
        }
    }

    /** Returns the components or the constants of {@code type}, in the order of their declaration. */
    public static List<Member> listDeclaredMembers(Class<?> type) {
        return type.isEnum()
                ? Stream.of(type.getEnumConstants())
                        .map(constant -> new Member("", ((Enum<?>) constant).name(), false))
                        .toList()
                : Stream.of(type.getRecordComponents())
                        .map(component ->
                                new Member(formatType(component.getGenericType()), component.getName(), false))
                        .toList();
    }

    private static String formatType(Type type) {
        Class<?> raw = TypeToken.of(type).getRawType();
        if (EncodedAs.class.isAssignableFrom(raw)) {
            return formatType(EncodedAs.getFormType(raw));
        }
        return type instanceof ParameterizedType parameterized
                        && raw.getPackageName().equals("java.util")
                ? Stream.of(parameterized.getActualTypeArguments())
                        .map(TypeSchema::formatType)
                        .collect(joining(",", raw.getSimpleName() + "<", ">"))
                : raw.getSimpleName();
    }

    /** Returns this entry followed by the members that {@code type} has gained. Fails if it has lost one. */
    public TypeSchema appendNewMembers(Class<?> type) {
        List<Member> declared = listDeclaredMembers(type);
        List<String> listedNames = members.stream()
                .filter(member -> !member.isRemoved())
                .map(Member::name)
                .toList();
        for (String name : listedNames) {
            checkState(
                    Lists.transform(declared, Member::name).contains(name),
                    "%s has no member %s: rename it in %s too, or put \"%s\" at the start of its line there",
                    className,
                    name,
                    Schema.RESOURCE_NAME,
                    Member.REMOVED_KEYWORD);
        }
        Stream<Member> added = declared.stream().filter(member -> !listedNames.contains(member.name()));
        return new TypeSchema(
                id, className, Stream.concat(members.stream(), added).toList());
    }

    /** Returns the lines of this entry. */
    @Override
    public String toString() {
        return members.stream().map(member -> "\n    " + member).collect(joining("", id + " " + className, "\n"));
    }
}
