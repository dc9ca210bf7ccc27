package io.lockstep.runtime.system.peer;

import io.lockstep.runtime.codec.ByteWriter;
import java.util.ArrayDeque;

/** The idle frame buffers of one event loop. Its connections share them, so their memory does not grow with the peer count. */
final class FrameBuffers {
    private static final int MAX_IDLE_COUNT = 16;
    private static final int MAX_IDLE_CAPACITY = 512 << 10;
    private static final int INITIAL_CAPACITY = 512;
    private static final ThreadLocal<FrameBuffers> CURRENT = ThreadLocal.withInitial(FrameBuffers::new);

    private final ArrayDeque<ByteWriter> idleBuffers = new ArrayDeque<>();

    private FrameBuffers() {}

    static FrameBuffers getCurrent() {
        return CURRENT.get();
    }

    ByteWriter acquireBuffer() {
        return idleBuffers.isEmpty() ? new ByteWriter(INITIAL_CAPACITY) : idleBuffers.pop();
    }

    void releaseBuffer(ByteWriter buffer) {
        if (idleBuffers.size() < MAX_IDLE_COUNT) {
            buffer.resetAndTrim(MAX_IDLE_CAPACITY);
            idleBuffers.push(buffer);
        }
    }
}
