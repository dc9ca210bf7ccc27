package io.lockstep.projector.operator.lookup;

import io.lockstep.projector.operator.EncodedChange;
import io.lockstep.projector.operator.KeyEncoder;
import io.lockstep.projector.operator.LookupEncoder;
import io.lockstep.projector.operator.Operator;
import io.lockstep.projector.operator.ReadAheadOperator;
import io.lockstep.projector.operator.RecentChanges;
import io.lockstep.projector.operator.StepContext;
import io.lockstep.projector.state.StageState;
import io.lockstep.projector.state.StateLoader;
import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.storage.PackedRow;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;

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
    private final int keyCount;
    private final KeyEncoder keyEncoder;
    private final Consumer<EncodedChange> sink;
    private final ReferencedKey key;
    private final StateLoader loader;
    private final ByteWriter requestedKey = new ByteWriter();
    private final IntArrayList partitions = new IntArrayList();
    private final EncodedChange output = new EncodedChange();

    /** The changes of the lookup {@link #lookupIndex}. A value is the new row, and then whether there is one. */
    private final RecentChanges heldChanges = new RecentChanges();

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
        this.sink = sink;
        channels = lookups.stream().mapToInt(Input::channel).toArray();
        encoders = lookups.stream()
                .map(lookup -> lookup.encoderFactory().apply(this::holdChange))
                .toArray(Operator[]::new);
        this.keyCount = keyCount;
        keyEncoder = KeyEncoder.ofLeadingColumns(keyCount);
        key = new ReferencedKey(state, lookups.size());
        loader = context.createLoader(List.of(key.table()));
        this.references = new ReadAheadOperator(context, references, List.of(key.table()), this::requestReferencedKey);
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
        if (!isEncoderComplete && encoders[lookupIndex].poll() == PollResult.END) {
            isEncoderComplete = true;
            if (loader.isNeeded()) {
                heldChanges.forEachKey((bytes, offset, length) -> loader.addKey(key.table(), bytes, offset, length));
                loader.startLoading();
            }
        }
        while (isEncoderComplete && heldChanges.size() > 0 && !loader.isLoading() && !context.shouldYield()) {
            applyOldestChange();
        }
        if (!isEncoderComplete || heldChanges.size() > 0) {
            return false;
        }
        isEncoderComplete = false;
        heldChanges.trim();
        return true;
    }

    private void holdChange(EncodedChange change) {
        heldChanges.remove(change.key().array(), 0, change.key().size());
        if (CHANGE_OVERHEAD_BYTES + change.key().size() + change.valueLength() > MAX_HELD_BYTES) {
            while (heldChanges.size() > 0) {
                applyOldestChange();
            }
            applyChange(change);
            return;
        }
        ByteWriter value = heldChanges.add(change.key().array(), 0, change.key().size());
        value.appendBytes(change.valueArray(), change.valueOffset(), change.valueLength());
        value.writeBoolean(change.weight() > 0);
        heldChanges.finishEntry();
        while (heldChanges.getContentBytes() + heldChanges.size() * (CHANGE_OVERHEAD_BYTES - 1) > MAX_HELD_BYTES) {
            applyOldestChange();
        }
    }

    private void applyOldestChange() {
        heldChanges.removeOldest();
        byte[] array = heldChanges.array();
        int rowLength = heldChanges.valueLength() - 1;
        boolean isPresent = array[heldChanges.valueOffset() + rowLength] != 0;
        output.reset(EncodedChange.ALL_PARTITIONS, channels[lookupIndex], isPresent ? 1 : -1);
        output.key().appendBytes(array, heldChanges.keyOffset(), heldChanges.keyLength());
        output.setValue(array, heldChanges.valueOffset(), rowLength);
        applyChange(output);
        output.trim();
    }

    private void applyChange(EncodedChange change) {
        key.moveTo(change.key());
        if (key.setRow(lookupIndex, change)) {
            key.collectPartitions(partitions);
            for (int i = 0; i < partitions.size(); i++) {
                change.setViewPartition(partitions.getInt(i));
                sink.accept(change);
            }
        }
    }

    private void requestReferencedKey(PackedRow row, StateLoader referenceLoader) {
        requestedKey.reset();
        keyEncoder.writeKey(requestedKey, row);
        referenceLoader.addKey(key.table(), requestedKey);
    }

    private void addReferences(PackedRow row, long weight) {
        if (keyEncoder.hasNull(row)) {
            return;
        }
        int partition = (int) row.getLong(keyCount);
        keyEncoder.writeKey(output.key(), row);
        key.moveTo(output.key());
        int transition = key.addReferences(partition, weight);
        for (int lookup = 0; transition != 0 && lookup < channels.length; lookup++) {
            output.reset(partition, channels[lookup], transition);
            if (key.findRow(lookup, transition > 0 ? output : null)) {
                keyEncoder.writeKey(output.key(), row);
                sink.accept(output);
            }
        }
        output.trim();
    }
}
