package io.lockstep.shard.leader;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Strings;
import io.lockstep.protocol.shard.ShardResult;
import io.lockstep.protocol.shard.StatementResult;
import io.lockstep.sql.SqlError;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;

/**
 * Bounds the results that the leaders of one lane keep for duplicates of their requests. A client acknowledges results only
 * below its oldest pending request, so one slow request would otherwise retain all later ones.
 */
final class RetainedResults {
    private static final int RESULT_OVERHEAD_BYTES = 160;
    private static final int STATEMENT_OVERHEAD_BYTES = 48;

    private final long capacityBytes;

    /** Oldest first. */
    private final Long2ObjectLinkedOpenHashMap<ClientRequests.Slot> slotsByRetentionId =
            new Long2ObjectLinkedOpenHashMap<>();

    private long lastRetentionId;
    private long sizeBytes;

    RetainedResults(long capacityBytes) {
        this.capacityBytes = capacityBytes;
    }

    /** Counts the result of {@code slot}, and evicts the oldest results beyond the capacity. */
    void addSlot(ClientRequests.Slot slot) {
        slot.retentionId = ++lastRetentionId;
        slotsByRetentionId.put(slot.retentionId, slot);
        sizeBytes += estimateBytes(slot);
        while (sizeBytes > capacityBytes) {
            ClientRequests.Slot oldest = slotsByRetentionId.removeFirst();
            sizeBytes -= estimateBytes(oldest);
            oldest.client.evictResult(oldest);
        }
    }

    void removeSlot(ClientRequests.Slot slot) {
        if (slot.result != null && slotsByRetentionId.remove(slot.retentionId) != null) {
            sizeBytes -= estimateBytes(slot);
        }
    }

    private static long estimateBytes(ClientRequests.Slot slot) {
        ShardResult result = requireNonNull(slot.result);
        SqlError error = result.error();
        long errorLength = error == null
                ? 0
                : error.message().length() + Strings.nullToEmpty(error.detail()).length();
        return RESULT_OVERHEAD_BYTES
                + (long) STATEMENT_OVERHEAD_BYTES * result.statements().size()
                + StatementResult.sumPackedBytes(result.statements())
                + Character.BYTES * errorLength;
    }
}
