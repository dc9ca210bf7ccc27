package io.lockstep.runtime.os;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import com.google.common.base.Throwables;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;

/** Linux socket calls that read the Java heap directly, which saves the copy to native memory. */
public final class SocketCalls {
    private static final int MSG_DONTWAIT = 0x40;
    private static final int MSG_NOSIGNAL = 0x4000;
    private static final MethodHandle SEND = linkSend();

    private SocketCalls() {}

    /**
     * Sends bytes without blocking. Safepoints wait for the call, so {@code length} should be small.
     *
     * @return the number of bytes sent, which is 0 if the socket is full or has failed
     */
    public static int trySend(int descriptor, byte[] bytes, int offset, int length) {
        MemorySegment source = MemorySegment.ofArray(bytes).asSlice(offset, length);
        try {
            return (int) Math.max(
                    0, (long) SEND.invokeExact(descriptor, source, (long) length, MSG_DONTWAIT | MSG_NOSIGNAL));
        } catch (Throwable failure) {
            Throwables.throwIfUnchecked(failure);
            throw new IllegalStateException("cannot call send", failure);
        }
    }

    @SuppressWarnings("restricted")
    private static MethodHandle linkSend() {
        Linker linker = Linker.nativeLinker();
        return linker.downcallHandle(
                linker.defaultLookup().findOrThrow("send"),
                FunctionDescriptor.of(JAVA_LONG, JAVA_INT, ADDRESS, JAVA_LONG, JAVA_INT),
                Linker.Option.critical(/* allowHeapAccess= */ true));
    }
}
