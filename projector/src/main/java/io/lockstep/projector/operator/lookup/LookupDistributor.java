package io.lockstep.projector.operator.lookup;

import io.lockstep.projector.operator.BufferingOperator;
import io.lockstep.projector.operator.Operator;
import io.lockstep.projector.operator.StepContext;
import io.lockstep.projector.operator.ViewChanges;
import io.lockstep.projector.state.StageState;
import io.lockstep.projector.state.StateTable;
import io.lockstep.storage.ByteKey;
import io.lockstep.storage.KeyCodec;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Sends each row of some lookups to exactly the view partitions that reference its key, as {@link ViewChanges}. All
 * lookups with the same reference columns share one state entry per key, so a spine row costs one hash lookup.
 */
public final class LookupDistributor extends BufferingOperator {
    /** A popular key changes many times in a step, and only its last version in a batch of this size is sent. */
    private static final int MAX_BATCH_BYTES = 256 << 10;

    private static final int CHANGE_OVERHEAD_BYTES = 128;

    /** One lookup: its channel, and its changes from a {@link LookupEncoder}. */
    public record Input(int channel, Operator changes) {}

    private final StepContext context;
    private final Input[] lookups;
    private final Operator references;
    private final int[] keyColumns;
    private final StateTable<ReferencedKey> keys;

    /** The new values, or null for a deletion, of the lookup {@link #lookupIndex}. */
    private final LinkedHashMap<ByteKey, byte @Nullable []> batch = new LinkedHashMap<>();

    private int batchBytes;
    private int lookupIndex;
    private boolean isLookupComplete;

    /** A row of {@code references} holds {@code keyCount} key columns and then the referencing view partition. */
    public LookupDistributor(
            StepContext context, StageState state, List<Input> lookups, Operator references, int keyCount) {
        this.context = context;
        this.lookups = lookups.toArray(Input[]::new);
        this.references = references;
        keyColumns = IntStream.range(0, keyCount).toArray();
        keys = state.createTable((table, key) -> new ReferencedKey(table, key, lookups.size()));
    }

    /** Applies the lookups' changes first, so that a new reference receives only the final version of a row. */
    @Override
    protected PollResult advance() {
        if (lookupIndex == lookups.length) {
            return pollReference();
        }
        if (!isLookupComplete && batchBytes < MAX_BATCH_BYTES) {
            return pollLookupChange();
        }
        if (context.shouldYield()) {
            return PollResult.PENDING;
        }
        var change = batch.pollFirstEntry();
        if (change != null) {
            replaceValue(keys.get(change.getKey().bytes()), change.getValue());
        } else {
            batchBytes = 0;
            lookupIndex += isLookupComplete ? 1 : 0;
            isLookupComplete = false;
        }
        return PollResult.CHANGE;
    }

    private PollResult pollLookupChange() {
        Operator input = lookups[lookupIndex].changes();
        PollResult result = input.poll();
        if (result == PollResult.CHANGE) {
            byte[] key = ViewChanges.getKey(input.row());
            byte[] value = ViewChanges.getValue(input.row());
            batch.put(new ByteKey(key), input.weight() > 0 ? value : null);
            batchBytes += CHANGE_OVERHEAD_BYTES + key.length + value.length;
        }
        isLookupComplete = result == PollResult.END;
        return isLookupComplete ? PollResult.CHANGE : result;
    }

    private void replaceValue(ReferencedKey key, byte @Nullable [] value) {
        if (Arrays.equals(key.getValue(lookupIndex), value)) {
            return;
        }
        key.setValue(lookupIndex, value);
        key.markDirty();
        for (int i = 0; i < key.partitionCount(); i++) {
            enqueueChange(key, key.getPartition(i), lookupIndex, value);
        }
    }

    private PollResult pollReference() {
        PollResult result = references.poll();
        if (result == PollResult.END) {
            lookupIndex = 0;
        } else if (result == PollResult.CHANGE
                && !Arrays.asList(references.row()).contains(null)) {
            Object[] row = references.row();
            addReferences(
                    keys.get(KeyCodec.encodeColumns(row, keyColumns)),
                    ((Long) row[keyColumns.length]).intValue(),
                    references.weight());
        }
        return result;
    }

    private void addReferences(ReferencedKey key, int partition, long weight) {
        int transition = key.addReferences(partition, weight);
        key.markDirty();
        for (int lookup = 0; transition != 0 && lookup < lookups.length; lookup++) {
            byte[] value = key.getValue(lookup);
            if (value != null) {
                enqueueChange(key, partition, lookup, transition > 0 ? value : null);
            }
        }
    }

    private void enqueueChange(ReferencedKey key, int partition, int lookup, byte @Nullable [] value) {
        enqueue(
                ViewChanges.create(
                        partition,
                        lookups[lookup].channel(),
                        key.keyBytes(),
                        value == null ? ViewChanges.NO_VALUE : value),
                value == null ? -1 : 1);
    }
}
