package io.lockstep.projector.input;

import static java.util.Objects.requireNonNull;

import io.lockstep.protocol.cluster.Cut;
import io.lockstep.protocol.shard.ChangeEntry;
import io.lockstep.protocol.shard.ChangeSubscription;
import io.lockstep.runtime.Cancellable;
import io.lockstep.runtime.memory.MemoryReservation;
import io.lockstep.sql.SqlError;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.SqlState;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Follows the change streams of a {@link ShardSet} cut by cut, as far as its fastest consumer asks. It keeps a bounded
 * window of cuts for the slower ones; a consumer that falls out of the window moves to another reader.
 */
final class CutReader {
    private static final int MIN_SHARD_WINDOW_BYTES = 1 << 10;
    private static final int MAX_SHARD_WINDOW_BYTES = 256 << 10;

    /** Lets a consumer that is catching up join this reader before it has reached the latest cut. */
    private static final int SPARE_CUT_COUNT = 8;

    private static final int CUTS_PER_FETCH = 1024;

    private final ShardSet shards;
    private final ShardInputs inputs;
    private final int[] shardIds;
    private final @Nullable ChangeSubscription[] subscriptions;
    private final List<CutCursor> consumers = new ArrayList<>();
    private final Long2ObjectMap<CutChanges> window = new Long2ObjectOpenHashMap<>();
    private List<Cut> fetchedCuts = List.of();
    private @Nullable Cut previousCut;
    private @Nullable SqlError fetchError;
    private CutChanges partialChanges;
    private @Nullable Cancellable entryRequest;
    private @Nullable MemoryReservation entryMemory;
    private int shardIndex;
    private long nextCutNumber;
    private long windowBytes;
    private boolean isFetching;

    CutReader(ShardSet shards, long firstCutNumber, ShardInputs inputs) {
        this.shards = shards;
        this.inputs = inputs;
        shardIds = shards.listShardIds();
        subscriptions = new ChangeSubscription[shardIds.length];
        nextCutNumber = firstCutNumber;
        partialChanges = new CutChanges(inputs);
    }

    boolean canServe(ShardSet requestedShards, long cutNumber) {
        return cutNumber <= nextCutNumber
                && cutNumber >= nextCutNumber - window.size()
                && shards.equals(requestedShards);
    }

    void addConsumer(CutCursor consumer) {
        consumers.add(consumer);
    }

    /** Returns whether that was the last consumer, in which case the reader is closed. */
    boolean removeConsumer(CutCursor consumer) {
        consumers.remove(consumer);
        if (consumers.isEmpty()) {
            Arrays.stream(subscriptions).filter(Objects::nonNull).forEach(ChangeSubscription::close);
            window.values().forEach(CutChanges::release);
            partialChanges.release();
            releaseEntryMemory();
        }
        return consumers.isEmpty();
    }

    /** Returns the changes of a cut that {@link #canServe} accepts, or null if they have not all arrived. */
    @Nullable
    CutChanges readCut(long cutNumber) {
        if (cutNumber < nextCutNumber) {
            return window.get(cutNumber);
        }
        if (previousCut == null && !subscribe()) {
            return null;
        }
        Cut cut = findCut(cutNumber);
        if (cut == null || !collectEntries(requireNonNull(previousCut), cut)) {
            return null;
        }
        trimWindow();
        CutChanges changes = partialChanges;
        window.put(nextCutNumber++, changes);
        windowBytes += changes.getWindowBytes();
        partialChanges = new CutChanges(inputs);
        previousCut = cut;
        shardIndex = 0;
        return changes;
    }

    private boolean subscribe() {
        previousCut = findCut(nextCutNumber - 1);
        int shardWindowBytes = Math.clamp(
                inputs.maxWindowBytes() / Math.max(1, shardIds.length), MIN_SHARD_WINDOW_BYTES, MAX_SHARD_WINDOW_BYTES);
        for (int i = 0; previousCut != null && i < shardIds.length; i++) {
            subscriptions[i] =
                    inputs.changeStreams().subscribe(shardIds[i], previousCut.index(shardIds[i]), shardWindowBytes);
        }
        return previousCut != null;
    }

    private boolean collectEntries(Cut from, Cut to) {
        for (; shardIndex < shardIds.length; shardIndex++) {
            int shardId = shardIds[shardIndex];
            long throughIndex = to.index(shardId);
            if (throughIndex == from.index(shardId)) {
                continue;
            }
            ChangeSubscription subscription = requireNonNull(subscriptions[shardIndex]);
            ChangeEntry entry;
            while (partialChanges.acceptsEntry() && (entry = subscription.poll(throughIndex)) != null) {
                partialChanges.addEntry(entry.payload());
                releaseEntryMemory();
            }
            if (!partialChanges.acceptsEntry()) {
                return false;
            }
            if (subscription.receivedIndex() < throughIndex) {
                if (subscription.isTruncated()) {
                    throw new InputUnavailableException("shard " + shardId + " no longer has its entries after index "
                            + subscription.receivedIndex());
                }
                requestBlockedEntry(subscription);
                return false;
            }
            releaseEntryMemory();
        }
        return partialChanges.finish();
    }

    private void requestBlockedEntry(ChangeSubscription subscription) {
        if (subscription.getBlockedEntryBytes() == 0 || (entryRequest != null && entryMemory == null)) {
            return;
        }
        releaseEntryMemory();
        entryRequest = inputs.memory()
                .entries()
                .reserveWhenAvailable(subscription.getBlockedEntryBytes(), inputs.loop(), memory -> {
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

    private void trimWindow() {
        long firstNeededCut = nextCutNumber - SPARE_CUT_COUNT;
        for (CutCursor consumer : consumers) {
            firstNeededCut = Math.min(firstNeededCut, consumer.requestedCut());
        }
        while (!window.isEmpty()
                && (nextCutNumber - window.size() < firstNeededCut || windowBytes > inputs.maxWindowBytes())) {
            CutChanges oldest = window.remove(nextCutNumber - window.size());
            windowBytes -= oldest.getWindowBytes();
            oldest.release();
        }
    }

    private @Nullable Cut findCut(long number) {
        if (number > inputs.cluster().latestCut().number()) {
            return null;
        }
        if (!fetchedCuts.isEmpty() && number <= fetchedCuts.getLast().number()) {
            return fetchedCuts.get((int) (number - fetchedCuts.getFirst().number()));
        }
        fetchedCuts = List.of();
        Cut cut = inputs.cluster().findCut(number);
        if (cut == null && !isFetching) {
            fetchCuts(number);
        }
        return cut;
    }

    private void fetchCuts(long firstNumber) {
        if (fetchError != null && fetchError.sqlState().equals(SqlState.SNAPSHOT_TOO_OLD)) {
            throw new InputUnavailableException(fetchError.message());
        }
        isFetching = true;
        inputs.controller()
                .fetchCuts(firstNumber, CUTS_PER_FETCH)
                .addCallbacks(
                        cuts -> onFetched(cuts, null),
                        failure -> onFetched(List.of(), SqlException.convertFailure(failure)));
    }

    private void onFetched(List<Cut> cuts, @Nullable SqlError error) {
        isFetching = false;
        fetchedCuts = cuts;
        fetchError = error;
        inputs.notifyProgress();
    }
}
