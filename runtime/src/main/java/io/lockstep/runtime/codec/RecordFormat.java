package io.lockstep.runtime.codec;

import com.google.common.base.Defaults;
import com.google.common.base.Suppliers;
import com.google.common.base.Throwables;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.reflect.Constructor;
import java.lang.reflect.Method;
import java.lang.reflect.RecordComponent;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The format of a record: its component count plus one (zero for null), then its components. */
final class RecordFormat implements Format {
    private final Class<?> type;
    private final MethodHandle[] accessors;
    private final MethodHandle constructor;
    private final Object[] defaults;
    /** Lazy, because a record may contain its own type. */
    private final Supplier<Format[]> componentFormats;

    RecordFormat(Class<?> type) {
        this.type = type;
        List<RecordComponent> components = List.of(type.getRecordComponents());
        Class<?>[] componentTypes =
                components.stream().map(RecordComponent::getType).toArray(Class<?>[]::new);
        defaults = new Object[componentTypes.length];
        accessors = new MethodHandle[componentTypes.length];
        componentFormats = Suppliers.memoize(() -> components.stream()
                .map(component -> Formats.forType(component.getGenericType()))
                .toArray(Format[]::new));
        try {
            for (int i = 0; i < accessors.length; i++) {
                Method accessor = components.get(i).getAccessor();
                accessor.setAccessible(true);
                accessors[i] = MethodHandles.lookup().unreflect(accessor).asType(MethodType.genericMethodType(1));
                defaults[i] = Defaults.defaultValue(componentTypes[i]);
            }
            Constructor<?> canonical = type.getDeclaredConstructor(componentTypes);
            canonical.setAccessible(true);
            constructor = MethodHandles.lookup()
                    .unreflectConstructor(canonical)
                    .asFixedArity()
                    .asType(MethodType.genericMethodType(accessors.length))
                    .asSpreader(Object[].class, accessors.length);
        } catch (ReflectiveOperationException e) {
            throw new IllegalArgumentException("cannot access record " + type.getName(), e);
        }
    }

    @Override
    public void write(ByteWriter output, @Nullable Object value) {
        if (value == null) {
            output.writeVarInt(0);
            return;
        }
        Format[] formats = componentFormats.get();
        output.writeVarInt(formats.length + 1);
        try {
            for (int i = 0; i < formats.length; i++) {
                formats[i].write(output, accessors[i].invokeExact(value));
            }
        } catch (Throwable e) {
            Throwables.throwIfUnchecked(e);
            throw new CodecException("cannot encode " + type.getName(), e);
        }
    }

    @Override
    public @Nullable Object read(ByteReader input) {
        int count = input.readVarInt() - 1;
        if (count < 0) {
            return null;
        }
        Format[] formats = componentFormats.get();
        if (count > formats.length) {
            throw new CodecException(type.getName() + " has " + formats.length + " components, but the input has "
                    + count + ": a newer version wrote it");
        }
        Object[] arguments = defaults.clone();
        for (int i = 0; i < count; i++) {
            arguments[i] = formats[i].read(input);
        }
        try {
            return constructor.invokeExact(arguments);
        } catch (Throwable e) {
            throw new CodecException("invalid " + type.getName(), e);
        }
    }
}
