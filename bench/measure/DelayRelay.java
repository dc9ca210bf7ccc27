import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_INT_UNALIGNED;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.lang.foreign.ValueLayout.JAVA_SHORT;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;

/**
 * Delays the IPv4 packets of a Linux TUN device, and returns them with source and destination swapped, which leaves their
 * checksums valid. It stands in for netem, which some kernels lack. Arguments: DEVICE THREAD_COUNT DELAY_NANOS.
 */
final class DelayRelay {
    private static final int O_RDWR_NONBLOCK = 04002;
    private static final long TUNSETIFF = 0x400454CAL;
    private static final short IFF_TUN_NO_PI_MULTI_QUEUE = 0x1101;
    private static final int IFREQ_BYTES = 40;
    private static final int IFREQ_FLAGS_OFFSET = 16;
    private static final int SOURCE_OFFSET = 12;
    private static final int DESTINATION_OFFSET = 16;

    private static final long RING_BYTES = 64 << 20;
    private static final int READS_PER_PASS = 32;

    // A slot of the ring holds the time at which its packet is due, the packet's length, and the packet.
    private static final int HEADER_BYTES = 2 * Long.BYTES;
    private static final int MAX_PACKET_BYTES = 65_536;

    private static final MethodHandle OPEN = findFunction("open", JAVA_INT, ADDRESS, JAVA_INT);
    private static final MethodHandle IOCTL = findFunction("ioctl", JAVA_INT, JAVA_INT, JAVA_LONG, ADDRESS);
    private static final MethodHandle READ = findFunction("read", JAVA_LONG, JAVA_INT, ADDRESS, JAVA_LONG);
    private static final MethodHandle WRITE = findFunction("write", JAVA_LONG, JAVA_INT, ADDRESS, JAVA_LONG);

    private final MemorySegment ring = Arena.global().allocate(RING_BYTES + HEADER_BYTES + MAX_PACKET_BYTES, 8);
    private final int descriptor;
    private final long delayNanos;
    private long head;
    private long tail;

    private DelayRelay(String device, long delayNanos) throws Throwable {
        this.delayNanos = delayNanos;
        descriptor = (int) OPEN.invokeExact(Arena.global().allocateFrom("/dev/net/tun"), O_RDWR_NONBLOCK);
        MemorySegment request = Arena.global().allocate(IFREQ_BYTES, 8);
        request.setString(0, device);
        request.set(JAVA_SHORT, IFREQ_FLAGS_OFFSET, IFF_TUN_NO_PI_MULTI_QUEUE);
        if (descriptor < 0 || (int) IOCTL.invokeExact(descriptor, TUNSETIFF, request) < 0) {
            throw new IOException("cannot attach to the TUN device " + device);
        }
    }

    public static void main(String[] arguments) throws Throwable {
        for (int index = 0; index < Integer.parseInt(arguments[1]); index++) {
            new Thread(new DelayRelay(arguments[0], Long.parseLong(arguments[2]))::relayForever).start();
        }
        System.out.println("ready");
    }

    /** Polls, because a sleep overshoots by a large part of the delay. */
    private void relayForever() {
        try {
            while (true) {
                long previousTail = tail;
                readPackets();
                writeDuePackets();
                if (tail == previousTail) {
                    Thread.yield();
                }
            }
        } catch (Throwable e) {
            throw new IllegalStateException(e);
        }
    }

    private void readPackets() throws Throwable {
        for (int i = 0; i < READS_PER_PASS && tail - head < RING_BYTES - 3L * MAX_PACKET_BYTES; i++) {
            long offset = tail % RING_BYTES;
            MemorySegment packet = ring.asSlice(offset + HEADER_BYTES);
            long length = (long) READ.invokeExact(descriptor, packet, (long) MAX_PACKET_BYTES);
            if (length <= 0) {
                return;
            }
            int source = packet.get(JAVA_INT_UNALIGNED, SOURCE_OFFSET);
            packet.set(JAVA_INT_UNALIGNED, SOURCE_OFFSET, packet.get(JAVA_INT_UNALIGNED, DESTINATION_OFFSET));
            packet.set(JAVA_INT_UNALIGNED, DESTINATION_OFFSET, source);
            ring.set(JAVA_LONG, offset, System.nanoTime() + delayNanos);
            ring.set(JAVA_LONG, offset + Long.BYTES, length);
            tail = findNextSlot(tail, length);
        }
    }

    private void writeDuePackets() throws Throwable {
        long nowNanos = System.nanoTime();
        while (head < tail && ring.get(JAVA_LONG, head % RING_BYTES) - nowNanos <= 0) {
            long offset = head % RING_BYTES;
            long length = ring.get(JAVA_LONG, offset + Long.BYTES);
            // TCP repeats a packet that the kernel refuses.
            long _ = (long) WRITE.invokeExact(descriptor, ring.asSlice(offset + HEADER_BYTES), length);
            head = findNextSlot(head, length);
        }
    }

    /** A slot may extend past the end of the ring, and the next one then starts at its beginning. */
    private static long findNextSlot(long position, long packetBytes) {
        long next = position + HEADER_BYTES + Math.ceilDiv(packetBytes, Long.BYTES) * Long.BYTES;
        return Math.min(next, (position / RING_BYTES + 1) * RING_BYTES);
    }

    private static MethodHandle findFunction(String name, MemoryLayout result, MemoryLayout... parameters) {
        Linker linker = Linker.nativeLinker();
        return linker.downcallHandle(
                linker.defaultLookup().findOrThrow(name), FunctionDescriptor.of(result, parameters));
    }
}
