package io.lockstep.testing.format;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.mapping;

import com.google.common.base.Splitter;
import io.lockstep.runtime.codec.Schema;
import io.lockstep.runtime.codec.TypeSchema;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Computes what the schema files of the modules should contain. */
final class SchemaFiles {
    private static final String HEADER =
            "# The type ids and the member order of this module's encoded types. See docs/formats.md.\n\n";

    private SchemaFiles() {}

    /** Returns {@code schema} with the types and the members that it lacks. It changes and removes nothing. */
    static Schema extendSchema(Schema schema, List<Class<?>> types) {
        Schema extended = schema;
        for (Class<?> type : types) {
            extended = extended.withType(extended.describeType(type));
        }
        return extended;
    }

    static Map<Path, String> formatFiles(Schema schema) {
        return schema.listTypes().stream()
                .collect(groupingBy(
                        SchemaFiles::getFile, TreeMap::new, mapping(TypeSchema::toString, joining("\n", HEADER, ""))));
    }

    private static Path getFile(TypeSchema type) {
        String module = Splitter.on('.').splitToList(type.className()).get(2);
        return Path.of("..", module, "src/main/resources", Schema.RESOURCE_NAME);
    }
}
