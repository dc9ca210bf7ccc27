package io.lockstep.gateway.transaction;

import io.lockstep.protocol.shard.ShardClient;
import io.lockstep.protocol.shard.TransactionLimits;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.SqlState;
import io.lockstep.storage.ByteKey;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Assigns the shard key values of a transaction to its parts, and limits their number and size. */
final class TransactionParts {
    private static final int MAX_PART_COUNT = 100_000;
    private static final int KEY_OVERHEAD_BYTES = 128;
    private static final int PART_OVERHEAD_BYTES = 640;
    private static final int MEMORY_STEP_BYTES = 32 << 10;

    private final TransactionContext context;
    private final ShardClient shards;
    private final RequestRound round;

    /** In the order of their first use. */
    private final List<TransactionPart> parts = new ArrayList<>(1);

    /** An index of {@link #parts}, which a transaction with one key does not need. */
    private @Nullable Map<ByteKey, TransactionPart> partsByKey;

    /** By shard id, the groups that have not been sent and so can get more keys. */
    private @Nullable Map<Integer, TransactionPart> openGroups;

    private @Nullable TransactionPart sparePart;
    private long unreservedBytes;
    private long reservedBytes;

    TransactionParts(TransactionContext context, ShardClient shards, RequestRound round) {
        this.context = context;
        this.shards = shards;
        this.round = round;
    }

    List<TransactionPart> list() {
        return parts;
    }

    Set<ByteKey> getKeys() {
        return parts.isEmpty() ? Set.of() : getPartsByKey().keySet();
    }

    @Nullable
    TransactionPart findPart(ByteKey shardKey) {
        if (parts.size() > 1 || (parts.size() == 1 && parts.getFirst().isGroup)) {
            return getPartsByKey().get(shardKey);
        }
        return !parts.isEmpty() && parts.getFirst().shardKeys.getFirst().equals(shardKey) ? parts.getFirst() : null;
    }

    TransactionPart getOrAddPart(ByteKey shardKey) {
        TransactionPart part = findPart(shardKey);
        if (part == null) {
            part = parts.isEmpty() ? addPart(shardKey) : addFurtherKey(shardKey);
            if (partsByKey != null) {
                partsByKey.put(shardKey, part);
            }
        }
        return part;
    }

    /** Puts the further keys until {@link #sealGroups} into one part for each shard, and returns those parts by shard id. */
    Map<Integer, TransactionPart> startGroups() {
        openGroups = Objects.requireNonNullElseGet(openGroups, TreeMap::new);
        return openGroups;
    }

    /** Must precede each request. */
    void sealGroups() {
        if (openGroups != null) {
            openGroups.values().forEach(TransactionPart::sealGroup);
            openGroups = null;
        }
    }

    void checkTotalSize() {
        long byteCount = parts.stream().mapToLong(part -> part.changeBytes).sum();
        if (byteCount > context.getMaxTransactionBytes()) {
            throw new SqlException(
                            SqlState.PROGRAM_LIMIT_EXCEEDED,
                            "transaction of " + byteCount + " bytes exceeds the limit of "
                                    + context.getMaxTransactionBytes() + " bytes")
                    .withHint(TransactionLimits.SIZE_HINT);
        }
    }

    /** Rolls back and removes the parts that satisfy {@code condition}. */
    void rollBackIf(Predicate<TransactionPart> condition) {
        sealGroups();
        parts.stream().filter(condition).forEach(part -> part.shardTransaction.rollback());
        if (parts.removeIf(condition)) {
            partsByKey = null;
        }
    }

    /** Forgets the parts, which have ended. */
    void clear() {
        if (!parts.isEmpty()) {
            sparePart = parts.getFirst();
            sparePart.shardKeys.clear();
            parts.clear();
            partsByKey = null;
        }
        releaseMemory();
    }

    void releaseMemory() {
        unreservedBytes = 0;
        if (reservedBytes > 0) {
            context.releaseMemory(reservedBytes);
            reservedBytes = 0;
        }
    }

    private TransactionPart addFurtherKey(ByteKey shardKey) {
        countMemory(KEY_OVERHEAD_BYTES + shardKey.bytes().length);
        if (openGroups == null && parts.size() < context.getMaxUngroupedKeyCount()) {
            return addPart(shardKey);
        }
        Map<Integer, TransactionPart> groups = startGroups();
        int shardId = shards.shardOf(shardKey.bytes());
        TransactionPart group = groups.get(shardId);
        if (group != null) {
            group.shardKeys.add(shardKey);
            return group;
        }
        if (parts.size() == MAX_PART_COUNT) {
            throw new SqlException(
                            SqlState.PROGRAM_LIMIT_EXCEEDED,
                            "a transaction can lock new shard key values in at most " + MAX_PART_COUNT
                                    + " requests to shards")
                    .withHint("Write more rows with each statement or batch.");
        }
        countMemory(PART_OVERHEAD_BYTES);
        group = addPart(shardKey);
        group.isGroup = true;
        groups.put(shardId, group);
        return group;
    }

    private TransactionPart addPart(ByteKey shardKey) {
        TransactionPart part = sparePart;
        sparePart = null;
        if (part == null) {
            part = new TransactionPart(shardKey, shards, round);
        } else {
            part.restart(shardKey);
        }
        parts.add(part);
        return part;
    }

    private void countMemory(int byteCount) {
        unreservedBytes += byteCount;
        if (unreservedBytes >= MEMORY_STEP_BYTES) {
            context.reserveMemory(unreservedBytes, "the shard key values of a transaction");
            reservedBytes += unreservedBytes;
            unreservedBytes = 0;
        }
    }

    private Map<ByteKey, TransactionPart> getPartsByKey() {
        if (partsByKey == null) {
            Map<ByteKey, TransactionPart> index = new LinkedHashMap<>();
            parts.forEach(part -> part.shardKeys.forEach(key -> index.put(key, part)));
            partsByKey = index;
        }
        return partsByKey;
    }
}
