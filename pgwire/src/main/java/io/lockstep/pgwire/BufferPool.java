package io.lockstep.pgwire;

import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.runtime.memory.MemoryPool;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/** The buffers of one event loop. A connection borrows one only while it has unprocessed input or unsent output. */
public final class BufferPool {
    private static final int INITIAL_BUFFER_BYTES = 1024;
    private static final int MAX_POOLED_BUFFER_BYTES = 512 << 10;
    private static final long MAX_POOLED_BYTES = 4 << 20;

    private final ArrayDeque<ByteWriter> buffers = new ArrayDeque<>();
    private final MemoryPool sessionMemory;
    private final QueuedOutput queuedOutput;
    private final StringCache strings = new StringCache();
    private long pooledBytes;

    /** Passes from one connection to the next, so it has already grown and is in the CPU cache. */
    private @Nullable ByteWriter spareOutput;

    /** Creates a pool. The loops of a node share {@code sessionMemory} and {@code socketOutput}. */
    public BufferPool(MemoryPool sessionMemory, MemoryPool socketOutput) {
        this.queuedOutput = new QueuedOutput(socketOutput);
        this.sessionMemory = sessionMemory;
    }

    ByteWriter acquire() {
        ByteWriter buffer = buffers.pollLast();
        if (buffer == null) {
            return new ByteWriter(INITIAL_BUFFER_BYTES);
        }
        pooledBytes -= buffer.array().length;
        return buffer;
    }

    void release(ByteWriter buffer) {
        int capacity = buffer.array().length;
        if (capacity <= MAX_POOLED_BUFFER_BYTES && pooledBytes + capacity <= MAX_POOLED_BYTES) {
            buffer.reset();
            buffers.addLast(buffer);
            pooledBytes += capacity;
        }
    }

    ByteWriter acquireOutput() {
        ByteWriter buffer = spareOutput == null ? acquire() : spareOutput;
        spareOutput = null;
        return buffer;
    }

    void releaseOutput(ByteWriter buffer) {
        int capacity = buffer.array().length;
        ByteWriter surplus = buffer;
        if (capacity <= MAX_POOLED_BUFFER_BYTES && (spareOutput == null || capacity > spareOutput.array().length)) {
            surplus = spareOutput;
            buffer.reset();
            spareOutput = buffer;
        }
        if (surplus != null) {
            release(surplus);
        }
    }

    SessionMemory createSessionMemory() {
        return new SessionMemory(sessionMemory);
    }

    QueuedOutput getQueuedOutput() {
        return queuedOutput;
    }

    StringCache strings() {
        return strings;
    }
}
