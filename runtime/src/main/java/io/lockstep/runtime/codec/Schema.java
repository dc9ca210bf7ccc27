package io.lockstep.runtime.codec;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import com.google.common.io.Resources;
import com.google.common.primitives.Ints;
import io.lockstep.runtime.codec.TypeSchema.Member;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URL;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Fixes the id of each encoded type and the order of its members, so that the bytes depend on no Java name or
 * declaration order. Each module lists its types in {@link #RESOURCE_NAME}, as docs/formats.md describes:
 *
 * <pre>
 * 4711 io.lockstep.replication.LogPosition
 *     long term
 *     removed String comment
 *     long index
 * </pre>
 */
public final class Schema {
    public static final String RESOURCE_NAME = "lockstep.schema";

    /** Precedes the name of a class that no longer exists, and whose id must not be used again. */
    public static final String REMOVED_TYPE_PREFIX = "removed:";

    /** An id takes at most two bytes. */
    static final int TYPE_ID_LIMIT = 1 << 14;

    /** Lower ids are reserved for the messages of tests. */
    private static final int TEST_TYPE_ID_LIMIT = 50;

    private static final Splitter WORD_SPLITTER = Splitter.on(' ').omitEmptyStrings();

    private final Map<Integer, TypeSchema> typesById = new HashMap<>();
    private final Map<String, TypeSchema> typesByClassName = new TreeMap<>();

    public Schema(Iterable<TypeSchema> types) {
        for (TypeSchema type : types) {
            checkArgument(typesById.put(type.id(), type) == null, "type id %s is listed twice", type.id());
            checkArgument(typesByClassName.put(type.className(), type) == null, "%s is listed twice", type.className());
        }
    }

    /** Returns the types of all modules on the class path. */
    public static Schema load() {
        return loadResources(RESOURCE_NAME);
    }

    /** Returns the types that release 0.3.0 stored, under the names that it used. */
    public static Schema loadVersion1() {
        return loadResources("io/lockstep/runtime/codec/version-1.schema");
    }

    private static Schema loadResources(String name) {
        try {
            // A module may be on the class path twice.
            Set<TypeSchema> types = new LinkedHashSet<>();
            for (URL url : Collections.list(Schema.class.getClassLoader().getResources(name))) {
                types.addAll(parseTypes(Resources.toString(url, UTF_8)));
            }
            return new Schema(types);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    public static List<TypeSchema> parseTypes(String text) {
        List<TypeSchema> types = new ArrayList<>();
        text.lines().filter(line -> !line.isBlank() && !line.startsWith("#")).forEach(line -> {
            if (line.startsWith(" ") && !types.isEmpty()) {
                types.getLast().members().add(parseMember(line));
            } else {
                types.add(parseHeading(line));
            }
        });
        return types;
    }

    private static TypeSchema parseHeading(String line) {
        List<String> words = WORD_SPLITTER.splitToList(line);
        Integer id = Ints.tryParse(words.getFirst());
        if (words.size() != 2 || id == null || id < 0 || id >= TYPE_ID_LIMIT) {
            throw new IllegalArgumentException(
                    "expected a type id below " + TYPE_ID_LIMIT + " and a class name, but found: " + line);
        }
        return new TypeSchema(id, words.getLast(), new ArrayList<>());
    }

    private static Member parseMember(String line) {
        List<String> words = WORD_SPLITTER.splitToList(line);
        boolean isRemoved = words.getFirst().equals(Member.REMOVED_KEYWORD);
        String typeName = String.join("", words.subList(isRemoved ? 1 : 0, words.size() - 1));
        return new Member(typeName, words.getLast(), isRemoved);
    }

    /** Returns the types in the order of their class names. */
    public List<TypeSchema> listTypes() {
        return List.copyOf(typesByClassName.values());
    }

    /** Returns this schema with {@code type} instead of any other entry of its class. */
    public Schema withType(TypeSchema type) {
        Map<String, TypeSchema> types = new HashMap<>(typesByClassName);
        types.put(type.className(), type);
        return new Schema(types.values());
    }

    public @Nullable TypeSchema findType(int id) {
        return typesById.get(id);
    }

    public @Nullable TypeSchema findType(String className) {
        return typesByClassName.get(className);
    }

    /** Returns the entry that {@code type} should have: its present one or one with an unused id, with all members. */
    public TypeSchema describeType(Class<?> type) {
        TypeSchema listed = findType(type.getName());
        return (listed == null ? new TypeSchema(findUnusedId(type), type.getName(), List.of()) : listed)
                .appendNewMembers(type);
    }

    int getTypeId(Class<?> type) {
        TypeSchema listed = findType(type.getName());
        if (listed == null) {
            throw new IllegalStateException(
                    "%s has no type id: add the line \"%d %s\" to the resource %s of its module, or run bin/update-formats"
                            .formatted(type.getSimpleName(), findUnusedId(type), type.getName(), RESOURCE_NAME));
        }
        return listed.id();
    }

    /** Starts at a hash, so that two branches that each add a type rarely choose the same id. */
    private int findUnusedId(Class<?> type) {
        int id = Math.floorMod(type.getName().hashCode(), TYPE_ID_LIMIT);
        while (id < TEST_TYPE_ID_LIMIT || typesById.containsKey(id)) {
            id = (id + 1) % TYPE_ID_LIMIT;
        }
        return id;
    }
}
