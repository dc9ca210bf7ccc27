package io.lockstep.shard.leader;

import io.lockstep.protocol.shard.ShardMessage;
import io.lockstep.protocol.shard.ShardResult;
import io.lockstep.runtime.Address;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The requests that one client has not finished with, in a list by sequence. They almost always arrive in that order. */
final class ClientRequests {
    /** One request. Changing it has no effect once it has left the list. */
    static final class Slot {
        final ClientRequests client;
        private final long sequence;
        private @Nullable Slot previous;
        private @Nullable Slot next;

        /** Null while the request runs. */
        @Nullable
        ShardResult result;

        /** The key of this slot in {@link RetainedResults}. */
        long retentionId;

        private Slot(ClientRequests client, long sequence) {
            this.client = client;
            this.sequence = sequence;
        }
    }

    @Nullable
    Address address;

    private final RetainedResults retainedResults;

    /** A sparse bit set of the answered requests whose results were evicted, by {@code sequence / Long.SIZE}. */
    private final NavigableMap<Long, Long> evictedSequenceWords = new TreeMap<>();

    private @Nullable Slot first;
    private @Nullable Slot last;
    private @Nullable Slot searchStart;
    private long lowestPendingSequence;

    ClientRequests(RetainedResults retainedResults) {
        this.retainedResults = retainedResults;
    }

    /** Marks {@code request} as running, or returns null if it is a duplicate. */
    @Nullable
    Slot startRequest(ShardMessage.Request request) {
        lowestPendingSequence = Math.max(lowestPendingSequence, request.lowestPendingSequence());
        while (first != null && first.sequence < lowestPendingSequence) {
            removeSlot(first);
        }
        if (!evictedSequenceWords.isEmpty()) {
            evictedSequenceWords.headMap(lowestPendingSequence / Long.SIZE).clear();
        }
        if (request.sequence() < lowestPendingSequence || isResultEvicted(request.sequence())) {
            return null;
        }
        Slot previous = findFloor(request.sequence());
        if (previous != null && previous.sequence == request.sequence()) {
            return null;
        }
        Slot slot = new Slot(this, request.sequence());
        linkSlots(slot, previous == null ? first : previous.next);
        linkSlots(previous, slot);
        return slot;
    }

    @Nullable
    ShardResult findResult(long sequence) {
        Slot slot = sequence < lowestPendingSequence ? null : findFloor(sequence);
        return slot != null && slot.sequence == sequence ? slot.result : null;
    }

    void finishRequest(Slot slot, ShardResult result) {
        if (isLinked(slot)) {
            retainedResults.removeSlot(slot);
            slot.result = result;
            retainedResults.addSlot(slot);
        }
    }

    /** Frees the result of {@code slot}. A duplicate of its request still does not run. */
    void evictResult(Slot slot) {
        removeSlot(slot);
        evictedSequenceWords.merge(slot.sequence / Long.SIZE, toBitMask(slot.sequence), (word, mask) -> word | mask);
    }

    boolean isResultEvicted(long sequence) {
        return !evictedSequenceWords.isEmpty()
                && sequence >= lowestPendingSequence
                && (evictedSequenceWords.getOrDefault(sequence / Long.SIZE, 0L) & toBitMask(sequence)) != 0;
    }

    /** Lets a duplicate of the request run. */
    void removeSlot(Slot slot) {
        if (isLinked(slot)) {
            retainedResults.removeSlot(slot);
            linkSlots(slot.previous, slot.next);
            slot.previous = null;
            slot.next = null;
            if (slot.equals(searchStart)) {
                searchStart = null;
            }
        }
    }

    void removeRunningRequests() {
        streamRunningRequests().toList().forEach(this::removeSlot);
    }

    boolean hasRunningRequest() {
        return streamRunningRequests().findAny().isPresent();
    }

    private static long toBitMask(long sequence) {
        return 1L << (sequence % Long.SIZE);
    }

    private boolean isLinked(Slot slot) {
        return slot.previous != null || slot.equals(first);
    }

    private Stream<Slot> streamRunningRequests() {
        return Stream.iterate(first, Objects::nonNull, slot -> slot.next).filter(slot -> slot.result == null);
    }

    /** Returns the last slot whose sequence is at most {@code sequence}. */
    private @Nullable Slot findFloor(long sequence) {
        if (last == null || last.sequence <= sequence) {
            return last;
        }
        // A client repeats its pending requests in order, so each search continues the previous one.
        Slot slot = searchStart != null && searchStart.sequence <= sequence ? searchStart : null;
        for (Slot next = slot == null ? first : slot.next;
                next != null && next.sequence <= sequence;
                next = next.next) {
            slot = next;
        }
        searchStart = slot;
        return slot;
    }

    private void linkSlots(@Nullable Slot previous, @Nullable Slot next) {
        if (previous == null) {
            first = next;
        } else {
            previous.next = next;
        }
        if (next == null) {
            last = previous;
        } else {
            next.previous = previous;
        }
    }
}
