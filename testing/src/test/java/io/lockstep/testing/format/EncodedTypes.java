package io.lockstep.testing.format;

import com.google.common.reflect.TypeToken;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaCodeUnit;
import com.tngtech.archunit.core.domain.JavaMethodCall;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import io.lockstep.runtime.Message;
import io.lockstep.runtime.codec.Codec;
import io.lockstep.runtime.codec.EncodedAs;
import io.lockstep.runtime.codec.RecordFiles;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/** Finds the records and enums that the product sends or stores. */
final class EncodedTypes {
    private final Set<Type> visitedTypes = new HashSet<>();
    private final Set<Class<?>> foundTypes = new TreeSet<>(Comparator.comparing(Class::getName));

    private EncodedTypes() {}

    static List<Class<?>> findAll() {
        EncodedTypes search = new EncodedTypes();
        new ClassFileImporter()
                .withImportOption(new ImportOption.DoNotIncludeTests())
                .importPackages("io.lockstep")
                .forEach(search::visitRoots);
        return List.copyOf(search.foundTypes);
    }

    private void visitRoots(JavaClass type) {
        if (type.isRecord() && type.isAssignableTo(Message.class)) {
            visitType(type.reflect());
        }
        for (JavaCodeUnit code : type.getCodeUnits()) {
            if (code.getMethodCallsFromSelf().stream().anyMatch(EncodedTypes::takesEncodedClass)) {
                code.getReferencedClassObjects()
                        .forEach(literal -> visitType(literal.getValue().reflect()));
            }
        }
    }

    private static boolean takesEncodedClass(JavaMethodCall call) {
        return call.getTargetOwner().isEquivalentTo(RecordFiles.class)
                || (call.getTargetOwner().isEquivalentTo(Codec.class)
                        && call.getName().equals("of"));
    }

    private void visitType(Type type) {
        if (!visitedTypes.add(type)) {
            return;
        }
        if (type instanceof ParameterizedType parameterized) {
            Stream.of(parameterized.getActualTypeArguments()).forEach(this::visitType);
        }
        Class<?> raw = TypeToken.of(type).getRawType();
        if (raw.isArray()) {
            visitType(raw.getComponentType());
        } else if (EncodedAs.class.isAssignableFrom(raw)) {
            visitType(EncodedAs.getFormType(raw));
        } else if (raw.isRecord()) {
            foundTypes.add(raw);
            Stream.of(raw.getRecordComponents())
                    .map(RecordComponent::getGenericType)
                    .forEach(this::visitType);
        } else if (raw.isEnum()) {
            foundTypes.add(raw);
        } else if (raw.isSealed()) {
            Stream.of(raw.getPermittedSubclasses()).forEach(this::visitType);
        }
    }
}
