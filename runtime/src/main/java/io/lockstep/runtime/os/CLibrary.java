package io.lockstep.runtime.os;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import com.google.common.base.Throwables;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.invoke.MethodHandle;
import java.util.Collections;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Calls functions of the C library. All arguments and results are passed as 64-bit integers. */
public final class CLibrary {
    public static final boolean IS_LINUX = System.getProperty("os.name").equals("Linux");

    private static final Map<String, LinkedFunction> FUNCTIONS = new ConcurrentHashMap<>();

    /** A frequent caller keeps this in a constant, which lets the JIT inline the call. */
    record LinkedFunction(String name, MethodHandle handle) {
        long call(long... arguments) {
            try {
                return (long) handle.invokeExact(arguments);
            } catch (Throwable failure) {
                Throwables.throwIfUnchecked(failure);
                throw new IllegalStateException("cannot call " + name, failure);
            }
        }
    }

    private CLibrary() {}

    static boolean hasFunction(String name) {
        return Linker.nativeLinker().defaultLookup().find(name).isPresent();
    }

    /** Returns the result of the function {@code name}. Cast it if the function returns an {@code int}. */
    public static long callFunction(String name, long... arguments) {
        return FUNCTIONS
                .computeIfAbsent(name, _ -> linkFunction(name, arguments.length))
                .call(arguments);
    }

    @SuppressWarnings("restricted")
    static LinkedFunction linkFunction(String name, int parameterCount) {
        Linker linker = Linker.nativeLinker();
        MemoryLayout[] parameters =
                Collections.nCopies(parameterCount, JAVA_LONG).toArray(MemoryLayout[]::new);
        MethodHandle handle = linker.downcallHandle(
                linker.defaultLookup().findOrThrow(name), FunctionDescriptor.of(JAVA_LONG, parameters));
        return new LinkedFunction(name, handle.asSpreader(long[].class, parameterCount));
    }
}
