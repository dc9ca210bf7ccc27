package io.lockstep.runtime.os;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import com.google.common.base.Throwables;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;

/**
 * A monotonic clock that keeps running while the machine is suspended, so that a lease expires then too. On Linux,
 * {@link System#nanoTime} stops. See journal/design/lease-clock.md.
 */
public final class BootClock {
    private static final int CLOCK_BOOTTIME = 7;
    private static final long NANOS_PER_SECOND = 1_000_000_000L;

    /** A {@code struct timespec} for each thread. */
    private static final ThreadLocal<MemorySegment> RESULT =
            ThreadLocal.withInitial(() -> Arena.ofAuto().allocate(JAVA_LONG, 2));

    /** The call is critical, which saves the thread's state transition, because it never blocks. */
    @SuppressWarnings("restricted")
    private static final MethodHandle CLOCK_GETTIME = Linker.nativeLinker()
            .downcallHandle(
                    Linker.nativeLinker().defaultLookup().findOrThrow("clock_gettime"),
                    FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG),
                    Linker.Option.critical(/* allowHeapAccess= */ false));

    private BootClock() {}

    public static long readNanos() {
        if (!CLibrary.IS_LINUX) {
            return System.nanoTime();
        }
        MemorySegment result = RESULT.get();
        try {
            if ((int) CLOCK_GETTIME.invokeExact(CLOCK_BOOTTIME, result.address()) != 0) {
                throw new IllegalStateException("clock_gettime does not support CLOCK_BOOTTIME");
            }
        } catch (Throwable failure) {
            Throwables.throwIfUnchecked(failure);
            throw new IllegalStateException("cannot call clock_gettime", failure);
        }
        return result.getAtIndex(JAVA_LONG, 0) * NANOS_PER_SECOND + result.getAtIndex(JAVA_LONG, 1);
    }
}
