package io.lockstep.replication.host;

import com.google.common.collect.EvictingQueue;
import io.lockstep.replication.EntryView;
import io.lockstep.replication.raft.EntryChannel;
import io.lockstep.replication.raft.RaftLog;
import io.lockstep.runtime.Address;
import io.lockstep.runtime.codec.ByteWriter;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Queue;

/**
 * Sends the commands of all groups to one peer host in {@link EntryBatch}es, and translates each acknowledgement back
 * into the positions of the groups. It repeats nothing: the groups' heartbeats reveal what was lost.
 */
final class EntryBatcher implements EntryChannel {
    /** A larger entry gains nothing from sharing a message. */
    private static final int MAX_ENTRY_BYTES = 16 << 10;

    private static final int MAX_IN_FLIGHT_BYTES = 2 << 20;
    private static final int MAX_BATCH_BYTES = 96 << 10;
    private static final int MAX_IDLE_BUFFER_BYTES = 32 << 10;
    private static final int ACKNOWLEDGEMENT_TIMEOUT_TICKS = 10;
    private static final int MAX_SPARE_BATCH_COUNT = 4;

    private final Outbox outbox;
    private final Address peer;
    private final EntryView entry = new EntryView();
    private final ByteWriter entries = new ByteWriter();
    private final Queue<Batch> unacknowledgedBatches = new ArrayDeque<>();
    private final Queue<Batch> spareBatches = EvictingQueue.create(MAX_SPARE_BATCH_COUNT);

    private Batch openBatch = new Batch();

    private long nextSequence;
    private long inFlightBytes;

    /** The senders and indexes of a batch's entries, by ordinal. */
    private static final class Batch {
        final List<Callback> callbacks = new ArrayList<>();
        final LongList indexes = new LongArrayList();
        long sequence;
        int byteCount;
        int ageTicks;
    }

    /** {@code firstSequence} must be random, so that an acknowledgement for an earlier process matches no batch. */
    EntryBatcher(Outbox outbox, Address peer, long firstSequence) {
        this.outbox = outbox;
        this.peer = peer;
        this.nextSequence = firstSequence;
    }

    @Override
    public boolean trySend(int groupId, RaftLog log, long index, Callback callback) {
        if (inFlightBytes >= MAX_IN_FLIGHT_BYTES
                || log.getEntryBytes(index) > MAX_ENTRY_BYTES
                || !log.tryViewEntry(index, entry)
                || !entry.isCommand()) {
            return false;
        }
        if (entries.size() == 0) {
            outbox.scheduleFlush(this);
        }
        EntryBatch.writeEntry(entries, groupId, entry);
        entry.clearPayload();
        openBatch.callbacks.add(callback);
        openBatch.indexes.add(index);
        if (entries.size() >= MAX_BATCH_BYTES) {
            flush();
        }
        return true;
    }

    void flush() {
        if (entries.size() == 0) {
            return;
        }
        openBatch.sequence = nextSequence++;
        openBatch.byteCount = entries.size();
        openBatch.ageTicks = 0;
        inFlightBytes += entries.size();
        unacknowledgedBatches.add(openBatch);
        outbox.sendEntries(peer, openBatch.sequence, entries);
        entries.resetAndTrim(MAX_IDLE_BUFFER_BYTES);
        openBatch = spareBatches.isEmpty() ? new Batch() : spareBatches.remove();
    }

    void onAcknowledgement(EntryBatch.Acknowledgement acknowledgement) {
        for (Iterator<Batch> batches = unacknowledgedBatches.iterator(); batches.hasNext(); ) {
            Batch batch = batches.next();
            if (batch.sequence == acknowledgement.sequence()) {
                batches.remove();
                inFlightBytes -= batch.byteCount;
                runCallbacks(batch, acknowledgement.refusedOrdinals(), acknowledgement.processId());
                batch.callbacks.clear();
                batch.indexes.clear();
                spareBatches.add(batch);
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

    private static void runCallbacks(Batch batch, int[] refusedOrdinals, long processId) {
        int refusedCount = 0;
        for (int ordinal = 0; ordinal < batch.indexes.size(); ordinal++) {
            Callback callback = batch.callbacks.get(ordinal);
            if (refusedCount < refusedOrdinals.length && refusedOrdinals[refusedCount] == ordinal) {
                refusedCount++;
                callback.onEntryRefused(batch.indexes.getLong(ordinal));
            } else if (callback.acceptsResponseFrom(processId)) {
                callback.onEntryDurable(batch.indexes.getLong(ordinal));
            }
        }
    }
}
