package io.lockstep.runtime.codec;

import static java.lang.constant.ConstantDescs.BSM_CLASS_DATA_AT;
import static java.lang.constant.ConstantDescs.CD_MethodHandle;
import static java.lang.constant.ConstantDescs.CD_Object;
import static java.lang.constant.ConstantDescs.CD_int;
import static java.lang.constant.ConstantDescs.CD_long;
import static java.lang.constant.ConstantDescs.CD_void;
import static java.lang.constant.ConstantDescs.DEFAULT_NAME;
import static java.lang.constant.ConstantDescs.INIT_NAME;
import static java.lang.constant.ConstantDescs.MTD_void;
import static java.lang.invoke.MethodType.methodType;

import com.google.common.collect.Lists;
import io.lockstep.runtime.codec.RecordFormat.Fields;
import io.lockstep.runtime.codec.TypeSchema.Member;
import java.lang.classfile.ClassFile;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.TypeKind;
import java.lang.constant.ClassDesc;
import java.lang.constant.DynamicConstantDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.reflect.Constructor;
import java.lang.reflect.Method;
import java.lang.reflect.RecordComponent;
import java.util.ArrayList;
import java.util.List;

/**
 * Generates the class that writes and reads the fields of one record, as straight-line code without boxing. It reaches
 * the record, which may be private, through constant method handles, which the JIT inlines.
 */
final class RecordCompiler {
    private static final MethodHandles.Lookup LOOKUP = MethodHandles.lookup();
    private static final ClassDesc FIELDS = ClassDesc.of(Fields.class.getName());
    private static final ClassDesc FORMAT = ClassDesc.of(Format.class.getName());
    private static final ClassDesc OUTPUT = ClassDesc.of(ValueWriter.class.getName());
    private static final ClassDesc INPUT = ClassDesc.of(ByteReader.class.getName());
    private static final MethodTypeDesc WRITE_TYPE = MethodTypeDesc.of(CD_void, OUTPUT, CD_Object);
    private static final MethodTypeDesc READ_TYPE = MethodTypeDesc.of(CD_Object, INPUT, CD_int);

    private final List<Member> members;
    private final Formats formats;
    private final List<RecordComponent> components;
    private final List<MethodHandle> getters = new ArrayList<>();
    private final MethodHandle constructor;
    private final List<Object> constants = new ArrayList<>();

    private RecordCompiler(Class<?> type, List<Member> members, Formats formats) throws ReflectiveOperationException {
        this.members = members;
        this.formats = formats;
        this.components = List.of(type.getRecordComponents());
        for (RecordComponent component : components) {
            getters.add(createGetter(component));
        }
        this.constructor = createConstructor(type, Lists.transform(components, RecordComponent::getType));
    }

    static Fields compile(Class<?> type, List<Member> members, Formats formats) {
        try {
            return new RecordCompiler(type, members, formats).defineClass(type.getSimpleName() + "Fields");
        } catch (ReflectiveOperationException e) {
            throw new IllegalStateException("cannot compile the format of " + type.getName(), e);
        }
    }

    private Fields defineClass(String name) throws ReflectiveOperationException {
        byte[] bytes = ClassFile.of()
                .build(
                        ClassDesc.of(FIELDS.packageName(), name),
                        builder -> builder.withSuperclass(FIELDS)
                                .withMethodBody(INIT_NAME, MTD_void, 0, RecordCompiler::emitInitializer)
                                .withMethodBody("writeFields", WRITE_TYPE, 0, this::emitWriter)
                                .withMethodBody("readFields", READ_TYPE, 0, this::emitReader));
        return LOOKUP.defineHiddenClassWithClassData(bytes, List.copyOf(constants), true)
                .lookupClass()
                .asSubclass(Fields.class)
                .getDeclaredConstructor()
                .newInstance();
    }

    private static void emitInitializer(CodeBuilder code) {
        code.aload(0).invokespecial(FIELDS, INIT_NAME, MTD_void).return_();
    }

    private void emitWriter(CodeBuilder code) {
        int output = code.parameterSlot(0);
        int value = code.parameterSlot(1);
        for (Member member : members) {
            if (member.isRemoved()) {
                code.aload(output).invokevirtual(OUTPUT, "writeNull", MTD_void);
                continue;
            }
            int index = findComponentIndex(member);
            if (components.get(index).getType().isPrimitive()) {
                code.aload(output);
                emitCall(code, getters.get(index), () -> code.aload(value));
                code.invokevirtual(OUTPUT, "writeNumber", MethodTypeDesc.of(CD_void, CD_long));
            } else {
                emitFormat(code, index);
                code.aload(output);
                emitCall(code, getters.get(index), () -> code.aload(value));
                code.invokeinterface(FORMAT, "write", WRITE_TYPE);
            }
        }
        code.return_();
    }

    private void emitReader(CodeBuilder code) {
        int input = code.parameterSlot(0);
        int end = code.parameterSlot(1);
        List<TypeKind> kinds = Lists.transform(constructor.type().parameterList(), TypeKind::from);
        int[] slots = kinds.stream().mapToInt(code::allocateLocal).toArray();
        for (Member member : members) {
            int index = member.isRemoved() ? -1 : findComponentIndex(member);
            if (index < 0 ? member.isPrimitive() : kinds.get(index) == TypeKind.LONG) {
                code.aload(input).iload(end);
                code.invokestatic(FIELDS, "readNumber", MethodTypeDesc.of(CD_long, INPUT, CD_int));
                code.lstore(index < 0 ? code.allocateLocal(TypeKind.LONG) : slots[index]);
            } else if (index < 0) {
                code.aload(input).iload(end);
                code.invokestatic(FIELDS, "skipReference", MethodTypeDesc.of(CD_void, INPUT, CD_int));
            } else {
                emitFormat(code, index);
                code.aload(input).iload(end);
                code.invokestatic(FIELDS, "readReference", READ_TYPE.insertParameterTypes(0, FORMAT));
                code.astore(slots[index]);
            }
        }
        emitCall(code, constructor, () -> {
            for (int index = 0; index < slots.length; index++) {
                code.loadLocal(kinds.get(index), slots[index]);
            }
        });
        code.areturn();
    }

    private int findComponentIndex(Member member) {
        return Lists.transform(components, RecordComponent::getName).indexOf(member.name());
    }

    private void emitFormat(CodeBuilder code, int componentIndex) {
        emitConstant(
                code, FORMAT, formats.getFormat(components.get(componentIndex).getGenericType()));
    }

    private void emitCall(CodeBuilder code, MethodHandle handle, Runnable emitArguments) {
        emitConstant(code, CD_MethodHandle, handle);
        emitArguments.run();
        code.invokevirtual(
                CD_MethodHandle,
                "invokeExact",
                handle.type().describeConstable().orElseThrow());
    }

    private void emitConstant(CodeBuilder code, ClassDesc type, Object value) {
        code.ldc(DynamicConstantDesc.ofNamed(BSM_CLASS_DATA_AT, DEFAULT_NAME, type, constants.size()));
        constants.add(value);
    }

    private static MethodHandle createGetter(RecordComponent component) throws ReflectiveOperationException {
        Method accessor = component.getAccessor();
        accessor.setAccessible(true);
        MethodHandle getter = LOOKUP.unreflect(accessor);
        if (component.getType() == double.class) {
            getter = MethodHandles.filterReturnValue(
                    getter, LOOKUP.findStatic(Double.class, "doubleToLongBits", methodType(long.class, double.class)));
        }
        return MethodHandles.explicitCastArguments(getter, methodType(eraseType(component.getType()), Object.class));
    }

    private static MethodHandle createConstructor(Class<?> type, List<Class<?>> parameterTypes)
            throws ReflectiveOperationException {
        Constructor<?> canonical = type.getDeclaredConstructor(parameterTypes.toArray(Class<?>[]::new));
        canonical.setAccessible(true);
        MethodHandle handle = LOOKUP.unreflectConstructor(canonical).asFixedArity();
        for (int index = 0; index < parameterTypes.size(); index++) {
            if (parameterTypes.get(index) == double.class) {
                handle = MethodHandles.filterArguments(
                        handle,
                        index,
                        LOOKUP.findStatic(Double.class, "longBitsToDouble", methodType(double.class, long.class)));
            }
        }
        return MethodHandles.explicitCastArguments(
                handle, methodType(Object.class, Lists.transform(parameterTypes, RecordCompiler::eraseType)));
    }

    /** The generated code handles every primitive as a {@code long}, and every reference as an {@code Object}. */
    private static Class<?> eraseType(Class<?> type) {
        if (type == float.class) {
            throw new IllegalArgumentException("type float has no binary format");
        }
        return type.isPrimitive() ? long.class : Object.class;
    }
}
