package io.lockstep.protocol.shard;

import io.lockstep.runtime.memory.MemoryPool;
import io.lockstep.runtime.memory.MemoryReservation;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The prepare entries that a {@link CutAssembler} has received, until a cut commits them or they are resolved. */
final class PrepareBuffer {
    private static final long UNRESERVED_BYTES = 256 << 10;

    private final Map<PrepareId, byte[]> payloads = new HashMap<>();
    private final MemoryPool pool;
    private final MemoryReservation memory;
    private long sizeBytes;

    PrepareBuffer(MemoryPool pool) {
        this.pool = pool;
        this.memory = pool.createReservation();
    }

    /** Drops an entry that does not fit. Waiting for memory could wait for a cut that only this buffer lets complete. */
    void offerEntry(PrepareId id, byte[] payload) {
        long growthBytes = sizeBytes + payload.length - UNRESERVED_BYTES - memory.getReservedBytes();
        if (growthBytes <= 0 || (growthBytes <= pool.getAvailableBytes() && memory.tryGrow(growthBytes))) {
            payloads.put(id, payload);
            sizeBytes += payload.length;
        }
    }

    byte @Nullable [] removeEntry(PrepareId id) {
        byte[] payload = payloads.remove(id);
        if (payload != null) {
            sizeBytes -= payload.length;
            memory.forceResize(Math.max(0, sizeBytes - UNRESERVED_BYTES));
        }
        return payload;
    }

    void close() {
        payloads.clear();
        memory.release();
    }
}
