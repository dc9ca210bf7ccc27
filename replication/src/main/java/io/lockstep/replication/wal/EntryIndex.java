package io.lockstep.replication.wal;

import static com.google.common.base.Preconditions.checkArgument;

import io.lockstep.replication.EntryView;
import io.lockstep.replication.LogPosition;
import io.lockstep.replication.Membership;
import io.lockstep.replication.ReplicatedGroup;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** The term, the membership and the location in the shared log of each retained entry of one group. */
final class EntryIndex {
    private final EntryLocations locations = new EntryLocations();
    private final NavigableMap<Long, Long> termsByStartIndex = new TreeMap<>();
    private final NavigableMap<Long, Membership> membershipsByIndex = new TreeMap<>();
    private LogPosition base = LogPosition.ZERO;
    private long baseIndex;
    private long lastIndex;

    // The last elements of the two maps, which nearly every look-up needs.
    private long lastTerm;
    private long lastTermStartIndex;
    private @Nullable Membership lastMembership;
    private long lastMembershipIndex;

    EntryIndex() {
        reset(LogPosition.ZERO, null);
    }

    LogPosition base() {
        return base;
    }

    long baseIndex() {
        return baseIndex;
    }

    long lastIndex() {
        return lastIndex;
    }

    long lastMembershipIndex() {
        return lastMembershipIndex;
    }

    long getTerm(long index) {
        checkArgument(
                index >= baseIndex && index <= lastIndex, "index %s is outside the log after %s", index, baseIndex);
        return index >= lastTermStartIndex
                ? lastTerm
                : termsByStartIndex.floorEntry(index).getValue();
    }

    long getLocation(long index) {
        return locations.getLocation(index);
    }

    int getLength(long index) {
        return locations.getLength(index);
    }

    long findTermStart(long index) {
        return termsByStartIndex.floorKey(index);
    }

    @Nullable
    Membership findMembership(long index) {
        if (index >= lastMembershipIndex) {
            return lastMembership;
        }
        Map.Entry<Long, Membership> entry = membershipsByIndex.floorEntry(index);
        return entry == null ? null : entry.getValue();
    }

    /** Returns the last index stored before {@code location}, or the base index. */
    long findLastIndexBefore(long location) {
        // An exponential search from the end, where the durable location nearly always is.
        long low = lastIndex;
        long high = lastIndex + 1;
        for (long step = 1; low > baseIndex && getLocation(low) >= location; step *= 2) {
            high = low;
            low = Math.max(baseIndex, low - step);
        }
        while (high - low > 1) {
            long middle = (low + high) / 2;
            if (getLocation(middle) < location) {
                low = middle;
            } else {
                high = middle;
            }
        }
        return low;
    }

    /**
     * Returns how many entries of {@code [fromIndex, toIndex]} it takes to reach {@code maxBytes}; at least one. Only the
     * first may exceed it by more than {@link ReplicatedGroup#MAX_READ_EXCESS_BYTES}.
     */
    int countEntries(long fromIndex, long toIndex, int maxBytes) {
        int count = 0;
        long byteCount = 0;
        do {
            byteCount += getLength(fromIndex + count++);
        } while (fromIndex + count <= toIndex
                && byteCount < maxBytes
                && byteCount + getLength(fromIndex + count) - maxBytes <= ReplicatedGroup.MAX_READ_EXCESS_BYTES);
        return count;
    }

    long sumLengths(long fromIndex, int count) {
        long byteCount = 0;
        for (int i = 0; i < count; i++) {
            byteCount += getLength(fromIndex + i);
        }
        return byteCount;
    }

    long[] copyLocations(long fromIndex, int count) {
        return LongStream.range(fromIndex, fromIndex + count)
                .map(this::getLocation)
                .toArray();
    }

    int[] copyLengths(long fromIndex, int count) {
        return LongStream.range(fromIndex, fromIndex + count)
                .mapToInt(this::getLength)
                .toArray();
    }

    /** Adds {@code entry}, after removing the entries at and after its index. */
    void add(EntryView entry, long location, int length) {
        long index = entry.index();
        checkArgument(index > baseIndex && index <= lastIndex + 1, "index %s cannot follow %s", index, lastIndex);
        if (index <= lastIndex) {
            termsByStartIndex.tailMap(index).clear();
            membershipsByIndex.tailMap(index).clear();
            cacheLastElements();
        }
        locations.put(index, location, length);
        lastIndex = index;
        if (entry.term() != lastTerm) {
            termsByStartIndex.put(index, entry.term());
            cacheLastElements();
        }
        if (entry.membership() != null) {
            membershipsByIndex.put(index, entry.membership());
            cacheLastElements();
        }
    }

    /** Drops the entries up to {@code newBase}, which may be beyond the last one. */
    void advanceBase(LogPosition newBase, @Nullable Membership membership) {
        lastIndex = Math.max(lastIndex, newBase.index());
        locations.discardBefore(newBase.index() + 1);
        termsByStartIndex.headMap(newBase.index()).clear();
        membershipsByIndex.headMap(newBase.index()).clear();
        termsByStartIndex.put(newBase.index(), newBase.term());
        if (membership != null) {
            membershipsByIndex.put(newBase.index(), membership);
        }
        base = newBase;
        baseIndex = newBase.index();
        cacheLastElements();
    }

    void reset(LogPosition newBase, @Nullable Membership membership) {

        termsByStartIndex.clear();
        membershipsByIndex.clear();
        baseIndex = newBase.index();
        lastIndex = baseIndex;
        locations.clear();
        advanceBase(newBase, membership);
    }

    private void cacheLastElements() {
        lastTerm = termsByStartIndex.lastEntry().getValue();
        lastTermStartIndex = termsByStartIndex.lastKey();
        Map.Entry<Long, Membership> entry = membershipsByIndex.lastEntry();
        lastMembership = entry == null ? null : entry.getValue();
        lastMembershipIndex = entry == null ? 0 : entry.getKey();
    }
}
