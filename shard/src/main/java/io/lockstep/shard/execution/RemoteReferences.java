package io.lockstep.shard.execution;

import com.google.common.primitives.Ints;
import com.google.common.primitives.Shorts;
import io.lockstep.protocol.shard.RowChangeCursor;
import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.shard.change.RowKey;
import io.lockstep.shard.change.StorageKeys;
import io.lockstep.storage.ByteKey;
import io.lockstep.storage.ByteSlice;
import io.lockstep.storage.RowCodec;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.nio.ByteBuffer;
import java.time.ZoneId;
import java.util.Arrays;
import java.util.BitSet;

/**
 * The parent rows under other shard key values that must exist before a transaction commits. They are in statement order.
 */
public final class RemoteReferences {
    /** The id and the revision of the referencing table. */
    public static final int CACHE_KEY_PREFIX_BYTES = 2 * Integer.BYTES;

    /** Where the parent's primary key starts in a cache key. */
    public static final int PRIMARY_KEY_OFFSET = CACHE_KEY_PREFIX_BYTES + StorageKeys.TABLE_PREFIX_BYTES;

    private static final int MAX_REUSED_KEY_BYTES = 4 << 10;

    private final StatementContext context;
    private final ByteWriter cacheKeys = new ByteWriter();
    private final ByteSlice cacheKey = new ByteSlice();

    /** The start of each cache key, and then the end of the last. */
    private final IntArrayList offsets = IntArrayList.of(0);

    private final IntArrayList statementIndexes = new IntArrayList();
    private final BitSet foundIndexes = new BitSet();
    private final DeferredActions checks = new DeferredActions();

    RemoteReferences(StatementContext context) {
        this.context = context;
    }

    public int size() {
        return checks.size();
    }

    /** Returns bytes that identify the row and one revision of the referencing table, in a reused slice. */
    public ByteSlice getCacheKey(int index) {
        return cacheKey.wrap(
                cacheKeys.array(), offsets.getInt(index), offsets.getInt(index + 1) - offsets.getInt(index));
    }

    /** Returns the storage id of the parent table in a {@linkplain #getCacheKey cache key}. */
    public static int getStorageId(ByteSlice key) {
        return ByteBuffer.wrap(key.array()).getInt(key.offset() + PRIMARY_KEY_OFFSET - Integer.BYTES);
    }

    public int getShardId(int index) {
        int offset = offsets.getInt(index) + CACHE_KEY_PREFIX_BYTES;
        return Shorts.fromBytes(cacheKeys.array()[offset], cacheKeys.array()[offset + 1]) & 0xFFFF;
    }

    /** Returns whether the run has found the row on its own shard, although without a lock. */
    public boolean isFound(int index) {
        return foundIndexes.get(index);
    }

    public RemoteReference copyReference(int index) {
        CompiledTable.Reference reference = checks.getReference(index);
        RowChangeCursor change = context.execution().writeSet().readChange(checks.getPosition(index));
        Object[] childKey = new Object[Ints.max(reference.columns()) + 1];
        for (int column : reference.columns()) {
            childKey[column] = RowCodec.readValue(
                    change.bytes(), RowCodec.skipFields(change.bytes(), change.afterOffset(), column));
        }
        ZoneId timeZone = context.getTimeZone();
        byte[] key = getCacheKey(index).toByteArray();
        byte[] storageKey = Arrays.copyOfRange(key, CACHE_KEY_PREFIX_BYTES, key.length);
        return new RemoteReference(
                statementIndexes.getInt(index),
                StorageKeys.getShardId(storageKey),
                new ByteKey(storageKey),
                key,
                () -> reference.createMissingParentError(childKey, timeZone).error());
    }

    /** Adds the parent of the row at {@code childPosition} of the write set. */
    void add(
            int statementIndex,
            CompiledTable.Reference reference,
            long childPosition,
            RowKey parentKey,
            boolean isFound) {
        foundIndexes.set(size(), isFound);
        cacheKeys.writeInt(reference.child().definition().id());
        cacheKeys.writeInt(reference.child().definition().revision());
        cacheKeys.writeBytes(parentKey.array(), 0, parentKey.length());
        offsets.add(cacheKeys.size());
        statementIndexes.add(statementIndex);
        checks.add(DeferredActions.Kind.REQUIRE_PARENT, reference, childPosition);
    }

    boolean hasLargeBuffers() {
        return cacheKeys.array().length > MAX_REUSED_KEY_BYTES;
    }

    void retainStatements(int statementCount) {
        int keptCount = size();
        while (keptCount > 0 && statementIndexes.getInt(keptCount - 1) >= statementCount) {
            keptCount--;
        }
        if (keptCount < size()) {
            cacheKeys.setSize(offsets.getInt(keptCount));
            offsets.size(keptCount + 1);
            statementIndexes.size(keptCount);

            checks.truncate(keptCount);
        }
    }
}
