package io.lockstep.protocol.shard;

import static java.util.Objects.requireNonNull;

import io.lockstep.protocol.cluster.ClusterView;
import io.lockstep.protocol.cluster.ControllerClient;
import io.lockstep.protocol.cluster.Cut;
import io.lockstep.protocol.cluster.CutIterator;
import io.lockstep.runtime.Cancellable;
import io.lockstep.runtime.EventLoop;
import io.lockstep.runtime.memory.MemoryPool;
import io.lockstep.runtime.memory.MemoryReservation;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.SqlState;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Turns the change streams of some shards into the changes of one cut after another. Use it on the loop of its streams. */
public final class CutAssembler {
    /**
     * What the assemblers of one event loop share.
     *
     * @param entryMemory the pool for entries that exceed the window of their stream
     * @param onProgress runs when a cut has been fetched; {@code streams} has its own callback
     */
    public record Context(
            EventLoop loop,
            ClusterView cluster,
            ChangeStreamClient streams,
            ControllerClient controller,
            MemoryPool entryMemory,
            Runnable onProgress) {}

    /** Receives the changes of one cut, in an order that is the same for every assembler of these shards. */
    public interface Sink {
        /** Returns false to pause the assembly. */
        boolean acceptsEntry();

        /** Takes the payload of an entry whose changes belong to the cut. Read it with {@link RowChangeCursor#wrapCutEntry}. */
        void addEntry(byte[] payload);

        /** Is called after the last entry, until it returns true. */
        boolean finish();
    }

    private final Context context;
    private final CutIterator cuts;
    private final int[] shardIds;
    private final int shardWindowBytes;
    private final List<ChangeSubscription> subscriptions = new ArrayList<>();
    private @Nullable Cut previousCut;
    private @Nullable Cancellable entryRequest;
    private @Nullable MemoryReservation entryMemory;
    private int shardIndex;
    private long nextCutNumber;

    /** Each shard's stream buffers about {@code shardWindowBytes}. */
    public CutAssembler(Context context, int[] shardIds, long firstCutNumber, int shardWindowBytes) {
        this.context = context;
        this.cuts = new CutIterator(context.cluster(), context.controller(), context.onProgress());
        this.shardIds = shardIds;
        this.nextCutNumber = firstCutNumber;
        this.shardWindowBytes = shardWindowBytes;
    }

    /**
     * Passes what has arrived of the next cut to {@code sink}, which must be the same until that cut is complete. Throws
     * 72000 if the cut or its entries are no longer retained.
     *
     * @return the cut if it is complete, or else null
     */
    public @Nullable Cut assembleNextCut(Sink sink) {
        if (previousCut == null && !subscribe()) {
            return null;
        }
        Cut cut = cuts.findCut(nextCutNumber);
        if (cut == null) {
            return null;
        }
        for (; shardIndex < shardIds.length; shardIndex++) {
            int shardId = shardIds[shardIndex];
            if (cut.index(shardId) > requireNonNull(previousCut).index(shardId)
                    && !pollEntries(subscriptions.get(shardIndex), cut.index(shardId), sink)) {
                return null;
            }
        }
        if (!sink.finish()) {
            return null;
        }
        previousCut = cut;
        nextCutNumber++;
        shardIndex = 0;
        return cut;
    }

    public void close() {
        subscriptions.forEach(ChangeSubscription::close);
        releaseEntryMemory();
    }

    private boolean subscribe() {
        previousCut = cuts.findCut(nextCutNumber - 1);
        for (int index = 0; previousCut != null && index < shardIds.length; index++) {
            subscriptions.add(
                    context.streams().subscribe(shardIds[index], previousCut.index(shardIds[index]), shardWindowBytes));
        }
        return previousCut != null;
    }

    /** Returns whether {@code sink} has received all entries up to {@code throughIndex}. */
    private boolean pollEntries(ChangeSubscription subscription, long throughIndex, Sink sink) {
        ChangeEntry entry;
        while (sink.acceptsEntry() && (entry = subscription.poll(throughIndex)) != null) {
            sink.addEntry(entry.payload());
            releaseEntryMemory();
        }
        if (!sink.acceptsEntry()) {
            return false;
        }
        if (subscription.receivedIndex() < throughIndex) {
            requestNextEntry(subscription);
            return false;
        }
        releaseEntryMemory();
        return true;
    }

    private void requestNextEntry(ChangeSubscription subscription) {
        if (subscription.isTruncated()) {
            throw new SqlException(
                    SqlState.SNAPSHOT_TOO_OLD,
                    "shard " + shardIds[shardIndex] + " no longer has its entries after index "
                            + subscription.receivedIndex());
        }
        if (subscription.getBlockedEntryBytes() == 0 || (entryRequest != null && entryMemory == null)) {
            return;
        }
        releaseEntryMemory();
        entryRequest = context.entryMemory()
                .reserveWhenAvailable(subscription.getBlockedEntryBytes(), context.loop(), memory -> {
                    entryMemory = memory;
                    subscription.requestBlockedEntry();
                });
    }

    private void releaseEntryMemory() {
        if (entryRequest != null) {
            entryRequest.cancel();
            entryRequest = null;
        }
        if (entryMemory != null) {
            entryMemory.release();
            entryMemory = null;
        }
    }
}
