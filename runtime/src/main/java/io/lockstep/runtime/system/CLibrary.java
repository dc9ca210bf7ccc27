package io.lockstep.runtime.system;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import com.google.common.base.Throwables;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.invoke.MethodHandle;
import java.util.Collections;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Calls the C functions that the JDK does not expose. All arguments and results are passed as 64-bit integers. */
public final class CLibrary {
    public static final boolean IS_LINUX = System.getProperty("os.name").equals("Linux");

    private static final Map<String, MethodHandle> FUNCTIONS = new ConcurrentHashMap<>();

    private CLibrary() {}

    static boolean hasFunction(String name) {
        return Linker.nativeLinker().defaultLookup().find(name).isPresent();
    }

    /** Returns the result of the function {@code name}. Cast it if the function returns an {@code int}. */
    public static long callFunction(String name, long... arguments) {
        try {
            return (long) FUNCTIONS
                    .computeIfAbsent(name, _ -> linkFunction(name, arguments.length))
                    .invokeExact(arguments);
        } catch (Throwable failure) {
            Throwables.throwIfUnchecked(failure);
            throw new IllegalStateException("cannot call " + name, failure);
        }
    }

    @SuppressWarnings("restricted")
    private static MethodHandle linkFunction(String name, int parameterCount) {
        Linker linker = Linker.nativeLinker();
        MemoryLayout[] parameters =
                Collections.nCopies(parameterCount, JAVA_LONG).toArray(MemoryLayout[]::new);
        return linker.downcallHandle(
                        linker.defaultLookup().findOrThrow(name), FunctionDescriptor.of(JAVA_LONG, parameters))
                .asSpreader(long[].class, parameterCount);
    }
}
