package io.lockstep.projector.operator.lookup;

import io.lockstep.projector.operator.EncodedChange;
import io.lockstep.projector.operator.Operator;
import io.lockstep.projector.operator.StepContext;
import io.lockstep.projector.state.StageState;
import io.lockstep.projector.state.StateTable;
import io.lockstep.storage.ByteKey;
import io.lockstep.storage.KeyCodec;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Sends each row of some lookups to exactly the view partitions that reference its key. All lookups with the same
 * reference columns share one state entry per key, so a spine row costs one hash lookup.
 */
public final class LookupDistributor extends Operator {
    /** A popular key changes many times in a step. Changes are held back up to this size, and only the last is sent. */
    private static final int MAX_HELD_BYTES = 256 << 10;

    private static final int CHANGE_OVERHEAD_BYTES = 128;

    /** One lookup: its channel, and a function that creates its {@link LookupEncoder} for a sink. */
    public record Input(int channel, Function<Consumer<EncodedChange>, Operator> encoderFactory) {}

    private final StepContext context;
    private final int[] channels;
    private final Operator[] encoders;
    private final Operator references;
    private final int[] keyColumns;
    private final Consumer<EncodedChange> sink;
    private final StateTable<ReferencedKey> keys;
    private final EncodedChange output = new EncodedChange();

    /** The new values of the lookup {@link #lookupIndex}; empty for a deletion. */
    private final LinkedHashMap<ByteKey, Optional<byte[]>> heldValues = new LinkedHashMap<>();

    private long heldBytes;
    private int lookupIndex;
    private boolean isEncoderComplete;

    /** A row of {@code references} holds {@code keyCount} key columns and then the referencing view partition. */
    public LookupDistributor(
            StepContext context,
            StageState state,
            List<Input> lookups,
            Operator references,
            int keyCount,
            Consumer<EncodedChange> sink) {
        this.context = context;
        this.references = references;
        this.sink = sink;
        channels = lookups.stream().mapToInt(Input::channel).toArray();
        encoders = lookups.stream()
                .map(lookup -> lookup.encoderFactory().apply(this::holdChange))
                .toArray(Operator[]::new);
        keyColumns = IntStream.range(0, keyCount).toArray();
        keys = state.createTable((table, key) -> new ReferencedKey(table, key, lookups.size()));
    }

    /** Applies the lookups' changes first, so that a new reference receives only the final version of a row. */
    @Override
    public PollResult poll() {
        for (; lookupIndex < encoders.length; lookupIndex++) {
            if (!applyLookupChanges()) {
                return PollResult.PENDING;
            }
        }
        PollResult result;
        while ((result = references.poll()) == PollResult.CHANGE) {
            addReferences(references.row(), references.weight());
        }
        if (result == PollResult.END) {
            lookupIndex = 0;
        }
        return result;
    }

    /** Returns whether the current lookup has no more changes in this step. */
    private boolean applyLookupChanges() {
        isEncoderComplete = isEncoderComplete || encoders[lookupIndex].poll() == PollResult.END;
        while (isEncoderComplete && !heldValues.isEmpty() && !context.shouldYield()) {
            applyOldestChange();
        }
        if (!isEncoderComplete || !heldValues.isEmpty()) {
            return false;
        }
        isEncoderComplete = false;
        return true;
    }

    private void holdChange(EncodedChange change) {
        ByteKey key = new ByteKey(change.key().toByteArray());
        Optional<byte[]> value =
                change.weight() > 0 ? Optional.of(change.value().takeBytes()) : Optional.empty();
        if (heldValues.containsKey(key)) {
            heldBytes -= estimateBytes(key, heldValues.get(key));
        }
        heldValues.putLast(key, value);
        heldBytes += estimateBytes(key, value);
        while (heldBytes > MAX_HELD_BYTES) {
            applyOldestChange();
        }
    }

    private void applyOldestChange() {
        Map.Entry<ByteKey, Optional<byte[]>> change = heldValues.pollFirstEntry();
        heldBytes -= estimateBytes(change.getKey(), change.getValue());
        ReferencedKey key = keys.get(change.getKey().bytes());
        byte[] value = change.getValue().orElse(null);
        if (Arrays.equals(key.getValue(lookupIndex), value)) {
            return;
        }
        key.setValue(lookupIndex, value);
        key.markDirty();
        encodeOutput(change.getKey().bytes(), lookupIndex, value);
        for (int i = 0; i < key.partitionCount(); i++) {
            sendOutput(key.getPartition(i));
        }
        output.trim();
    }

    private void addReferences(Object[] row, long weight) {
        if (Arrays.asList(row).contains(null)) {
            return;
        }
        byte[] keyBytes = KeyCodec.encodeColumns(row, keyColumns);
        ReferencedKey key = keys.get(keyBytes);
        int partition = ((Long) row[keyColumns.length]).intValue();
        int transition = key.addReferences(partition, weight);
        key.markDirty();
        for (int lookup = 0; transition != 0 && lookup < channels.length; lookup++) {
            byte[] value = key.getValue(lookup);
            if (value != null) {
                encodeOutput(keyBytes, lookup, transition > 0 ? value : null);
                sendOutput(partition);
                output.trim();
            }
        }
    }

    /** Encodes a replacement or, if {@code value} is null, a deletion. */
    private void encodeOutput(byte[] key, int lookup, byte @Nullable [] value) {
        output.reset(EncodedChange.ALL_PARTITIONS, channels[lookup], value == null ? -1 : 1);
        output.key().writeBytes(key);
        if (value != null) {
            output.value().writeBytes(value);
        }
    }

    private void sendOutput(int partition) {
        output.setViewPartition(partition);
        sink.accept(output);
    }

    private static int estimateBytes(ByteKey key, Optional<byte[]> value) {
        return CHANGE_OVERHEAD_BYTES + key.bytes().length + (value.isPresent() ? value.get().length : 0);
    }
}
