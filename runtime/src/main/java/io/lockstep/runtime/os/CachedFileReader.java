package io.lockstep.runtime.os;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** Reads a file only where the page cache has it, with Linux's preadv2(2). On other systems every read fails. Thread-safe. */
public final class CachedFileReader {
    private static final int MAX_READ_BYTES = 32 << 10;
    private static final int IOVEC_BYTES = 2 * Long.BYTES;
    private static final int O_RDONLY = 0;
    private static final int RWF_NOWAIT = 8;
    private static final int NOT_OPENED = -2;
    private static final int UNAVAILABLE = -1;
    private static final CLibrary.@Nullable LinkedFunction PREADV2 =
            CLibrary.hasFunction("preadv2") ? CLibrary.linkFunction("preadv2", 5) : null;
    /** A {@code struct iovec}, followed by the buffer that it names. */
    private static final ThreadLocal<MemorySegment> BUFFERS =
            ThreadLocal.withInitial(() -> Arena.ofAuto().allocate(IOVEC_BYTES + MAX_READ_BYTES, Long.BYTES));

    private final Path path;
    private volatile int descriptor = NOT_OPENED;

    public CachedFileReader(Path path) {
        this.path = path;
    }

    public boolean tryRead(long position, byte[] destination) {
        if (PREADV2 == null || destination.length > MAX_READ_BYTES) {
            return false;
        }
        int usedDescriptor = descriptor == NOT_OPENED ? openDescriptor() : descriptor;
        if (usedDescriptor == UNAVAILABLE) {
            return false;
        }
        MemorySegment buffer = BUFFERS.get();
        buffer.set(JAVA_LONG, 0, buffer.address() + IOVEC_BYTES);
        buffer.set(JAVA_LONG, Long.BYTES, destination.length);
        long byteCount = PREADV2.call(usedDescriptor, buffer.address(), 1, position, RWF_NOWAIT);
        MemorySegment.copy(buffer, JAVA_BYTE, IOVEC_BYTES, destination, 0, destination.length);
        // After a concurrent close, the number may have named another file.
        return byteCount == destination.length && descriptor == usedDescriptor;
    }

    public synchronized void close() {
        int closedDescriptor = descriptor;
        descriptor = UNAVAILABLE;
        if (closedDescriptor >= 0) {
            CLibrary.callFunction("close", closedDescriptor);
        }
    }

    /** The JDK does not reveal the descriptor of a channel. */
    private synchronized int openDescriptor() {
        if (descriptor == NOT_OPENED) {
            try (Arena arena = Arena.ofConfined()) {
                descriptor = (int) CLibrary.callFunction(
                        "open", arena.allocateFrom(path.toString()).address(), O_RDONLY);
            }
        }
        return descriptor;
    }
}
