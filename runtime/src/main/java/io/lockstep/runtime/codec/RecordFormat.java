package io.lockstep.runtime.codec;

import com.google.common.base.Defaults;
import com.google.common.base.Throwables;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.reflect.Constructor;
import java.lang.reflect.Method;
import java.lang.reflect.RecordComponent;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The format of a record: its component count plus one (zero for null), then its components. Each direction is one
 * composed method handle, which the JIT compiles like hand-written code because its parts are constants.
 */
final class RecordFormat implements Format {
    private static final MethodType WRITER_TYPE = MethodType.methodType(void.class, ByteWriter.class, Object.class);
    private static final MethodType READER_TYPE = MethodType.methodType(Object.class, ByteReader.class);

    private final Class<?> type;
    private final RecordComponent[] components;

    // Composed on first use, because a record may contain its own type. Handles are immutable, so races are harmless.
    private final @Nullable MethodHandle[] readersByComponentCount;
    private @Nullable MethodHandle writer;

    RecordFormat(Class<?> type) {
        this.type = type;
        this.components = type.getRecordComponents();
        this.readersByComponentCount = new MethodHandle[components.length + 1];
    }

    @Override
    public void write(ByteWriter output, @Nullable Object value) {
        if (value == null) {
            output.writeVarInt(0);
            return;
        }
        output.writeVarInt(components.length + 1);
        try {
            getWriter().invokeExact(output, value);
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
        if (count > components.length) {
            throw new CodecException(type.getName() + " has " + components.length + " components, but the input has "
                    + count + ": a newer version wrote it");
        }
        try {
            return getReader(count).invokeExact(input);
        } catch (CodecException | Error e) {
            throw e;
        } catch (Throwable e) {
            throw new CodecException("invalid " + type.getName(), e);
        }
    }

    private MethodHandle getWriter() throws ReflectiveOperationException {
        MethodHandle handle = writer;
        if (handle == null) {
            handle = MethodHandles.empty(WRITER_TYPE);
            for (RecordComponent component : List.of(components).reversed()) {
                Method accessor = component.getAccessor();
                accessor.setAccessible(true);
                MethodHandle getter =
                        MethodHandles.lookup().unreflect(accessor).asType(MethodType.genericMethodType(1));
                handle = MethodHandles.foldArguments(
                        handle, MethodHandles.filterArguments(bindFormat(component, "write", WRITER_TYPE), 1, getter));
            }
            writer = handle;
        }
        return handle;
    }

    /** Returns a reader of the first {@code count} components. Later ones, which the writer lacked, get defaults. */
    private MethodHandle getReader(int count) throws ReflectiveOperationException {
        MethodHandle handle = readersByComponentCount[count];
        if (handle == null) {
            Class<?>[] types =
                    Stream.of(components).map(RecordComponent::getType).toArray(Class<?>[]::new);
            Constructor<?> canonical = type.getDeclaredConstructor(types);
            canonical.setAccessible(true);
            handle = MethodHandles.lookup()
                    .unreflectConstructor(canonical)
                    .asFixedArity()
                    .asType(MethodType.genericMethodType(types.length));
            handle = MethodHandles.insertArguments(
                    handle,
                    count,
                    Stream.of(types).skip(count).map(Defaults::defaultValue).toArray());
            MethodHandle[] readers = new MethodHandle[count];
            for (int i = 0; i < count; i++) {
                readers[i] = bindFormat(components[i], "read", READER_TYPE);
            }
            // The filters run from left to right, all on the same input.
            handle = MethodHandles.permuteArguments(
                    MethodHandles.filterArguments(handle, 0, readers), READER_TYPE, new int[count]);
            readersByComponentCount[count] = handle;
        }
        return handle;
    }

    private static MethodHandle bindFormat(RecordComponent component, String methodName, MethodType methodType)
            throws ReflectiveOperationException {
        return MethodHandles.lookup()
                .findVirtual(Format.class, methodName, methodType)
                .bindTo(Formats.forType(component.getGenericType()));
    }
}
