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

/**
 * Turns the change streams of some shards into the changes of one cut after another. The changes of a prepare entry belong
 * to the first cut that lists it as committed. Use it on the loop of its streams.
 */
public final class CutAssembler {
    /**
     * What the assemblers of one event loop share.
     *
     * @param entryMemory the pool for entries that exceed the window of their stream
     * @param prepareMemory the pool for prepare entries; those that do not fit are fetched again
     * @param onProgress runs when a cut has been fetched or memory for an entry granted; {@code streams} has its own callback
     */
    public record Context(
            EventLoop loop,
            ClusterView cluster,
            ChangeStreamClient streams,
            ControllerClient controller,
            MemoryPool entryMemory,
            MemoryPool prepareMemory,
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

    /** Up to this distance, reading on to the next missing prepare entry is cheaper than a new subscription. */
    private static final int MAX_SKIPPED_ENTRY_COUNT = 1024;

    private final Context context;
    private final PrepareBuffer prepares;
    private final CutIterator cuts;
    private final int[] shardIds;
    private final int shardWindowBytes;
    private final List<ChangeSubscription> subscriptions = new ArrayList<>();
    private @Nullable Cut previousCut;
    private @Nullable Cancellable entryRequest;
    private @Nullable MemoryReservation entryMemory;

    /** Reads the prepare entries of the current shard that {@link #prepares} lacks, such as those before the first cut. */
    private @Nullable ChangeSubscription prepareSubscription;

    private int shardIndex;
    private int prepareOrdinal;
    private long nextCutNumber;

    /** Each shard's stream buffers about {@code shardWindowBytes}. */
    public CutAssembler(Context context, int[] shardIds, long firstCutNumber, int shardWindowBytes) {
        this.context = context;
        this.prepares = new PrepareBuffer(context.prepareMemory());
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
            if (!addLoggedChanges(requireNonNull(previousCut), cut, sink)
                    || !addCommittedPrepares(previousCut, cut, sink)) {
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

    /** Returns whether other assemblers may be waiting for memory that only {@link #assembleNextCut} releases. */
    public boolean holdsEntryMemory() {
        return entryMemory != null;
    }

    public void close() {
        subscriptions.forEach(ChangeSubscription::close);
        closePrepareSubscription();
        prepares.close();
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

    /** Returns whether {@code sink} has received the current shard's entries between the two cuts. */
    private boolean addLoggedChanges(Cut previous, Cut cut, Sink sink) {
        int shardId = shardIds[shardIndex];
        long throughIndex = cut.index(shardId);
        if (throughIndex == previous.index(shardId) || prepareOrdinal > 0 || prepareSubscription != null) {
            return true;
        }
        ChangeSubscription subscription = subscriptions.get(shardIndex);
        ChangeEntry entry;
        while (sink.acceptsEntry() && (entry = subscription.poll(throughIndex)) != null) {
            routeEntry(shardId, entry, previous, sink);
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

    private void routeEntry(int shardId, ChangeEntry entry, Cut previous, Sink sink) {
        byte[] payload = entry.payload();
        switch (EntryKind.fromPayload(payload)) {
            case EMPTY, CATALOG_VERSION -> {}
            case TRANSACTION, SCHEMA_TRANSACTION, COMMIT -> sink.addEntry(payload);
            case PREPARE -> prepares.offerEntry(new PrepareId(shardId, entry.index()), payload);
            case RESOLVE -> {
                long prepareIndex = EntryFormat.decodeResolvedIndex(payload, 0, payload.length);
                // No cut lists a prepare that has aborted, or that was committed before a forced recovery.
                if (!previous.hasCommittedPrepare(shardId, prepareIndex)) {
                    var _ = prepares.removeEntry(new PrepareId(shardId, prepareIndex));
                    sink.addEntry(payload);
                }
            }
        }
    }

    /** Their locks exclude every other entry of this cut from their rows, so they can follow those entries. */
    private boolean addCommittedPrepares(Cut previous, Cut cut, Sink sink) {
        int shardId = shardIds[shardIndex];
        long[] indexes = cut.getCommittedPrepares(shardId);
        for (; prepareOrdinal < indexes.length; prepareOrdinal++) {
            if (!previous.hasCommittedPrepare(shardId, indexes[prepareOrdinal])) {
                byte[] payload =
                        sink.acceptsEntry() ? takePrepare(new PrepareId(shardId, indexes[prepareOrdinal])) : null;
                if (payload == null) {
                    return false;
                }
                sink.addEntry(payload);
                releaseEntryMemory();
            }
        }
        prepareOrdinal = 0;
        closePrepareSubscription();
        return true;
    }

    /** Returns null while the entry is being fetched. */
    private byte @Nullable [] takePrepare(PrepareId id) {
        byte[] payload = prepares.removeEntry(id);
        if (payload != null) {
            return payload;
        }
        if (prepareSubscription == null || id.index() - prepareSubscription.receivedIndex() > MAX_SKIPPED_ENTRY_COUNT) {
            closePrepareSubscription();
            prepareSubscription = context.streams().subscribe(id.shardId(), id.index() - 1, shardWindowBytes);
        }
        ChangeEntry entry;
        while ((entry = prepareSubscription.poll(id.index())) != null) {
            if (entry.index() == id.index()) {
                return entry.payload();
            }
            releaseEntryMemory();
        }
        requestNextEntry(prepareSubscription);
        return null;
    }

    private void closePrepareSubscription() {
        if (prepareSubscription != null) {
            prepareSubscription.close();
            prepareSubscription = null;
        }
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
                    context.onProgress().run();
                });
    }

    /** The next call of {@link #assembleNextCut} requests the memory again if it needs it. */
    public void releaseEntryMemory() {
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
