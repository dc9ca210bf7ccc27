package io.lockstep.testing;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.TypeToken;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import io.lockstep.runtime.Message;
import io.lockstep.runtime.codec.Codec;
import io.lockstep.runtime.codec.EncodedAs;
import java.io.IOException;
import java.lang.reflect.Field;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * {@link Codec} writes the class names of messages, and hashes of the names of sealed variants and enum constants. So a
 * rename that compiles would still make stored data or a peer's messages unreadable.
 */
class FormatNamesTest {
    private static final Path PINNED_NAMES = Path.of("src/test/resources/format-names.txt");
    private static final Path CURRENT_NAMES = Path.of("target/format-names.txt");

    private final Set<Type> visitedTypes = new HashSet<>();
    private final Set<String> names = new TreeSet<>();

    @Test
    void pinnedNamesStillExist() throws IOException {
        for (JavaClass type : new ClassFileImporter()
                .withImportOption(new ImportOption.DoNotIncludeTests())
                .importPackages("io.lockstep")) {
            collectRoots(type.reflect());
        }
        Files.write(CURRENT_NAMES, names);

        assertThat(Files.readAllLines(PINNED_NAMES))
                .isNotEmpty()
                .filteredOn(name -> !names.contains(name))
                .as("missing names: restore them, or version the format and copy %s to %s", CURRENT_NAMES, PINNED_NAMES)
                .isEmpty();
    }

    private void collectRoots(Class<?> type) {
        if (type.isRecord() && Message.class.isAssignableFrom(type)) {
            names.add("message " + type.getName());
            collectNames(type);
        }
        for (Field field : type.getDeclaredFields()) {
            if (field.getType() == Codec.class) {
                collectNames(field.getGenericType());
            }
        }
    }

    private void collectNames(Type type) {
        if (!visitedTypes.add(type)) {
            return;
        }
        if (type instanceof ParameterizedType parameterized) {
            Stream.of(parameterized.getActualTypeArguments()).forEach(this::collectNames);
        }
        Class<?> raw = TypeToken.of(type).getRawType();
        if (raw.isArray()) {
            collectNames(raw.getComponentType());
        } else if (EncodedAs.class.isAssignableFrom(raw)) {
            collectNames(TypeToken.of(raw)
                    .resolveType(EncodedAs.class.getTypeParameters()[0])
                    .getType());
        } else if (raw.isRecord()) {
            Stream.of(raw.getRecordComponents())
                    .map(RecordComponent::getGenericType)
                    .forEach(this::collectNames);
        } else if (raw.isEnum()) {
            for (Object constant : raw.getEnumConstants()) {
                names.add("constant " + raw.getSimpleName() + "." + ((Enum<?>) constant).name());
            }
        } else if (raw.isSealed() && raw.getName().startsWith("io.lockstep.")) {
            for (Class<?> variant : raw.getPermittedSubclasses()) {
                names.add("variant " + raw.getSimpleName() + "." + variant.getSimpleName());
                collectNames(variant);
            }
        }
    }
}
