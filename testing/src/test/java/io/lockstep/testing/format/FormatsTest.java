package io.lockstep.testing.format;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import io.lockstep.runtime.codec.Codec;
import io.lockstep.runtime.codec.Schema;
import io.lockstep.runtime.codec.TypeSchema;
import io.lockstep.runtime.codec.TypeSchema.Member;
import io.lockstep.sql.catalog.Catalog;
import io.lockstep.sql.expression.Expression;
import io.lockstep.sql.plan.Plan;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Checks the schema against the classes and against earlier releases. bin/update-formats runs it to write its files. */
class FormatsTest {
    private static final boolean IS_UPDATING = Boolean.getBoolean("lockstep.updateFormats");
    private static final Path GOLDEN_BYTES = Path.of("src/test/resources/golden-bytes.txt");
    private static final List<Class<?>> TYPES = EncodedTypes.findAll();
    private static final Schema SCHEMA = Schema.load();
    private static final Schema RELEASED_SCHEMA = Schema.loadVersion1();

    @Test
    void schemaListsTheEncodedTypes() throws IOException {
        assertThat(SCHEMA.listTypes())
                .map(TypeSchema::className)
                .filteredOn(name -> !name.startsWith(Schema.REMOVED_TYPE_PREFIX))
                .filteredOn(name -> !Lists.transform(TYPES, Class::getName).contains(name))
                .as("entries of %s without an encoded class: rename or remove them", Schema.RESOURCE_NAME)
                .isEmpty();

        for (Map.Entry<Path, String> file :
                SchemaFiles.formatFiles(SchemaFiles.extendSchema(SCHEMA, TYPES)).entrySet()) {
            assertContent(file.getKey(), file.getValue());
        }
    }

    @Test
    void samplesHaveTheGoldenBytes() throws IOException {
        Schema schema = SchemaFiles.extendSchema(SCHEMA, TYPES);
        StringBuilder lines = new StringBuilder("# The bytes of a sample of each type id. See docs/formats.md.\n");
        for (Class<?> type : TYPES) {
            lines.append("%d %s\n".formatted(schema.describeType(type).id(), encodeSamples(type, schema)));
        }

        assertContent(GOLDEN_BYTES, lines.toString());
    }

    @Test
    void storedFormsKeepEveryFieldOfPlansAndExpressions() {
        assertThat(Stream.of(Plan.class, Plan.Scan.class, Expression.class)
                        .flatMap(type -> Stream.of(type.getPermittedSubclasses()))
                        .filter(Class::isRecord))
                .isNotEmpty()
                .allSatisfy(type -> assertThat(encodeSamples(type, SCHEMA)).isNotEmpty());
    }

    @Test
    void listedTypesAreThoseOfTheComponents() {
        for (Class<?> type : TYPES) {
            assertThat(SCHEMA.describeType(type).members())
                    .filteredOn(member -> !member.isRemoved())
                    .as("members of %s in %s", type.getName(), Schema.RESOURCE_NAME)
                    .containsExactlyInAnyOrderElementsOf(TypeSchema.listDeclaredMembers(type));
        }
    }

    @Test
    void schemaExtendsWhatRelease030Stored() {
        assertThat(RELEASED_SCHEMA.listTypes())
                .filteredOn(type -> !isInterface(type))
                .isNotEmpty()
                .allSatisfy(FormatsTest::assertIsExtended);
    }

    /** Returns a sample of a record, or every constant of an enum, in hexadecimal. It checks that they decode again. */
    private static <T> String encodeSamples(Class<T> type, Schema schema) {
        Codec<T> codec = Codec.of(type, schema);
        Stream<T> samples = type.isEnum()
                ? Stream.of(type.getEnumConstants()).sorted(Comparator.comparing(value -> ((Enum<?>) value).name()))
                : Stream.of(SampleValues.createSample(type));
        return samples.map(sample -> {
                    byte[] bytes = codec.encode(sample);
                    assertThat(codec.decode(bytes))
                            .usingRecursiveComparison()
                            .withEqualsForType(FormatsTest::haveEqualForms, Catalog.class)
                            .isEqualTo(sample);
                    return HexFormat.of().formatHex(bytes);
                })
                .collect(Collectors.joining(" "));
    }

    private static boolean haveEqualForms(Catalog first, Catalog second) {
        Codec<Catalog> codec = Codec.of(Catalog.class);
        return Arrays.equals(codec.encode(first), codec.encode(second));
    }

    private static void assertIsExtended(TypeSchema released) {
        TypeSchema current = SCHEMA.findType(released.id());
        assertThat(current)
                .as("type %d, released as %s", released.id(), released.className())
                .isNotNull();
        assertThat(current.members())
                .as(current.className())
                .hasSizeGreaterThanOrEqualTo(released.members().size());
        List<String> names = Lists.transform(current.members(), Member::name);
        for (int index = 0; index < released.members().size(); index++) {
            Member member = released.members().get(index);
            assertThat(names.indexOf(member.name()))
                    .as("position of %s in %s, unless it was renamed", member.name(), current.className())
                    .isIn(index, -1);
            assertThat(normalizeType(current.members().get(index).typeName()))
                    .as("type of %s in %s", member.name(), current.className())
                    .matches(toCurrentTypePattern(member.typeName()));
        }
    }

    /** Returns a regular expression with today's names of the released types. An interface has no id to find it by. */
    private static String toCurrentTypePattern(String releasedTypeName) {
        return Pattern.compile("[\\w.:]+")
                .matcher(normalizeType(releasedTypeName))
                .replaceAll(name -> {
                    TypeSchema released = RELEASED_SCHEMA.findType(name.group());
                    if (released == null) {
                        return name.group();
                    }
                    return isInterface(released)
                            ? "[A-Za-z]+"
                            : SCHEMA.findType(released.id()).className().replaceAll(".*[.$]", "");
                })
                .replace("[]", "\\[]");
    }

    /** Removes the differences between types that have the same bytes. */
    private static String normalizeType(String typeName) {
        return typeName.replaceAll("\\bint\\b", "long")
                .replaceAll("\\bInteger\\b", "Long")
                .replaceAll("([A-Z]\\w*)\\[]", "List<$1>")
                .replace("Set<", "List<");
    }

    private static boolean isInterface(TypeSchema released) {
        return released.className().startsWith("interface:");
    }

    private static void assertContent(Path file, String expected) throws IOException {
        if (IS_UPDATING) {
            Files.createDirectories(file.getParent());
            Files.writeString(file, expected);
        }
        assertThat(file).as("%s, which bin/update-formats writes", file).hasContent(expected);
    }
}
