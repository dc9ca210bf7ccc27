package io.lockstep.replication.host;

import io.lockstep.replication.EntryView;
import io.lockstep.replication.raft.EntryChannel;
import io.lockstep.runtime.Address;
import io.lockstep.runtime.Endpoint;
import io.lockstep.runtime.codec.ByteWriter;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * Sends the commands of all groups to one peer host in {@link EntryBatch}es, and translates each acknowledgement back
 * into the positions of the groups. It repeats nothing: the groups' heartbeats reveal what was lost.
 */
final class EntryBatcher implements EntryChannel {
    /** A larger entry gains nothing from sharing a message. */
    static final int MAX_ENTRY_BYTES = 16 << 10;

    static final int MAX_IN_FLIGHT_BYTES = 2 << 20;

    private static final int MAX_BATCH_BYTES = 96 << 10;
    private static final int ACKNOWLEDGEMENT_TIMEOUT_TICKS = 10;

    private final Endpoint endpoint;
    private final Address peer;
    private final LongSupplier round;
    private final Consumer<EntryBatcher> flushScheduler;
    private final ByteWriter entries = new ByteWriter();
    private final Queue<Batch> unacknowledgedBatches = new ArrayDeque<>();

    private Batch openBatch;
    private long inFlightBytes;

    private static final class Batch {
        final long sequence;
        final List<Callback> callbacks;
        final LongList indexes;
        int byteCount;
        int ageTicks;

        Batch(long sequence, int expectedEntryCount) {
            this.sequence = sequence;
            this.callbacks = new ArrayList<>(expectedEntryCount);
            this.indexes = new LongArrayList(expectedEntryCount);
        }
    }

    EntryBatcher(Endpoint endpoint, Address peer, LongSupplier round, Consumer<EntryBatcher> flushScheduler) {
        this.endpoint = endpoint;
        this.peer = peer;
        this.round = round;
        this.flushScheduler = flushScheduler;
        // A delayed acknowledgement for an earlier process must match no batch.
        this.openBatch = new Batch(endpoint.loop().random().nextLong(), 0);
    }

    @Override
    public boolean trySend(int groupId, EntryView entry, Callback callback) {
        if (entry.length() > MAX_ENTRY_BYTES || inFlightBytes >= MAX_IN_FLIGHT_BYTES) {
            return false;
        }
        if (entries.size() == 0) {
            flushScheduler.accept(this);
        }
        EntryBatch.writeEntry(entries, groupId, entry);
        openBatch.callbacks.add(callback);
        openBatch.indexes.add(entry.index());
        if (entries.size() >= MAX_BATCH_BYTES) {
            flush();
        }
        return true;
    }

    void flush() {
        if (entries.size() == 0) {
            return;
        }
        openBatch.byteCount = entries.size();
        inFlightBytes += entries.size();
        unacknowledgedBatches.add(openBatch);
        endpoint.send(peer, new EntryBatch(openBatch.sequence, round.getAsLong(), entries.toByteArray()));
        entries.resetAndTrim(MAX_BATCH_BYTES);
        openBatch = new Batch(openBatch.sequence + 1, openBatch.indexes.size() * 3 / 2);
    }

    void onAcknowledgement(EntryBatch.Acknowledgement acknowledgement) {
        for (Iterator<Batch> batches = unacknowledgedBatches.iterator(); batches.hasNext(); ) {
            Batch batch = batches.next();
            if (batch.sequence == acknowledgement.sequence()) {
                batches.remove();
                inFlightBytes -= batch.byteCount;
                runCallbacks(batch, acknowledgement.refusedOrdinals());
                return;
            }
        }
    }

    void tick() {
        unacknowledgedBatches.forEach(batch -> batch.ageTicks++);
        while (!unacknowledgedBatches.isEmpty()
                && unacknowledgedBatches.element().ageTicks > ACKNOWLEDGEMENT_TIMEOUT_TICKS) {
            inFlightBytes -= unacknowledgedBatches.remove().byteCount;
        }
    }

    private static void runCallbacks(Batch batch, int[] refusedOrdinals) {
        int refusedCount = 0;
        for (int ordinal = 0; ordinal < batch.indexes.size(); ordinal++) {
            Callback callback = batch.callbacks.get(ordinal);
            if (refusedCount < refusedOrdinals.length && refusedOrdinals[refusedCount] == ordinal) {
                refusedCount++;
                callback.onEntryRefused(batch.indexes.getLong(ordinal));
            } else {
                callback.onEntryDurable(batch.indexes.getLong(ordinal));
            }
        }
    }
}
