package io.lockstep.runtime.system;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** Reads a file only where the page cache has it, with Linux's preadv2(2). On other systems every read fails. Thread-safe. */
final class CachedFileReader {
    private static final int MAX_READ_BYTES = 32 << 10;
    private static final int IOVEC_BYTES = 2 * Long.BYTES;
    private static final int O_RDONLY = 0;
    private static final int RWF_NOWAIT = 8;
    private static final int NOT_OPENED = -2;
    private static final int UNAVAILABLE = -1;
    private static final @Nullable MethodHandle OPEN =
            findFunction("open", FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_INT), Linker.Option.firstVariadicArg(2));
    private static final @Nullable MethodHandle CLOSE = findFunction("close", FunctionDescriptor.ofVoid(JAVA_INT));
    private static final @Nullable MethodHandle PREADV2 =
            findFunction("preadv2", FunctionDescriptor.of(JAVA_LONG, JAVA_INT, ADDRESS, JAVA_INT, JAVA_LONG, JAVA_INT));
    /** A {@code struct iovec}, followed by the buffer that it names. */
    private static final ThreadLocal<MemorySegment> BUFFERS =
            ThreadLocal.withInitial(() -> Arena.ofAuto().allocate(IOVEC_BYTES + MAX_READ_BYTES, Long.BYTES));

    private final Path path;
    private volatile int descriptor = PREADV2 == null ? UNAVAILABLE : NOT_OPENED;

    CachedFileReader(Path path) {
        this.path = path;
    }

    boolean tryRead(long position, byte[] destination) {
        try {
            int usedDescriptor = descriptor == NOT_OPENED ? openDescriptor() : descriptor;
            if (usedDescriptor == UNAVAILABLE || destination.length > MAX_READ_BYTES) {
                return false;
            }
            MemorySegment buffer = BUFFERS.get();
            buffer.set(JAVA_LONG, 0, buffer.address() + IOVEC_BYTES);
            buffer.set(JAVA_LONG, Long.BYTES, destination.length);
            long byteCount =
                    (long) requireNonNull(PREADV2).invokeExact(usedDescriptor, buffer, 1, position, RWF_NOWAIT);
            MemorySegment.copy(buffer, JAVA_BYTE, IOVEC_BYTES, destination, 0, destination.length);
            // After a concurrent close, the number may have named another file.
            return byteCount == destination.length && descriptor == usedDescriptor;
        } catch (Throwable failure) {
            throw new IllegalStateException("cannot read " + path + " from the page cache", failure);
        }
    }

    synchronized void close() throws IOException {
        int closedDescriptor = descriptor;
        descriptor = UNAVAILABLE;
        try {
            if (closedDescriptor >= 0) {
                requireNonNull(CLOSE).invokeExact(closedDescriptor);
            }
        } catch (Throwable failure) {
            throw new IOException("cannot close " + path, failure);
        }
    }

    /** The JDK does not reveal the descriptor of a channel. */
    private synchronized int openDescriptor() throws Throwable {
        if (descriptor == NOT_OPENED) {
            try (Arena arena = Arena.ofConfined()) {
                descriptor = (int) requireNonNull(OPEN).invokeExact(arena.allocateFrom(path.toString()), O_RDONLY);
            }
        }
        return descriptor;
    }

    @SuppressWarnings("restricted")
    private static @Nullable MethodHandle findFunction(
            String name, FunctionDescriptor signature, Linker.Option... options) {
        Linker linker = Linker.nativeLinker();
        return linker.defaultLookup()
                .find(name)
                .map(address -> linker.downcallHandle(address, signature, options))
                .orElse(null);
    }
}
