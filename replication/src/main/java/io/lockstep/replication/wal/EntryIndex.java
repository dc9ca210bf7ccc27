package io.lockstep.replication.wal;

import static com.google.common.base.Preconditions.checkArgument;

import io.lockstep.replication.LogEntry;
import io.lockstep.replication.LogPosition;
import io.lockstep.replication.Membership;
import io.lockstep.replication.ReplicatedGroup;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The term, the membership and the location in the shared log of each retained entry of one group. */
final class EntryIndex {
    private final LongArrayList locations = new LongArrayList();
    private final IntArrayList lengths = new IntArrayList();
    private final NavigableMap<Long, Long> termsByStartIndex = new TreeMap<>();
    private final NavigableMap<Long, Membership> membershipsByIndex = new TreeMap<>();
    private LogPosition base = LogPosition.ZERO;

    // The last elements of the two maps, which nearly every look-up needs.
    private LogPosition lastTermStart = LogPosition.ZERO;
    private @Nullable Membership lastMembership;
    private long lastMembershipIndex;

    EntryIndex() {
        reset(LogPosition.ZERO, null);
    }

    LogPosition base() {
        return base;
    }

    long lastIndex() {
        return base.index() + locations.size();
    }

    long lastMembershipIndex() {
        return lastMembershipIndex;
    }

    long getTerm(long index) {
        checkArgument(
                index >= base.index() && index <= lastIndex(), "index %s is outside the log after %s", index, base);
        return index >= lastTermStart.index()
                ? lastTermStart.term()
                : termsByStartIndex.floorEntry(index).getValue();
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
        int found = Arrays.binarySearch(locations.elements(), 0, locations.size(), location);
        return base.index() + (found >= 0 ? found : -found - 1);
    }

    /**
     * Returns how many entries of {@code [fromIndex, toIndex]} it takes to reach {@code maxBytes}; at least one. Only the
     * first may exceed it by more than {@link ReplicatedGroup#MAX_READ_EXCESS_BYTES}.
     */
    int countEntries(long fromIndex, long toIndex, int maxBytes) {
        int count = 0;
        long byteCount = 0;
        do {
            byteCount += lengths.getInt(toOffset(fromIndex + count++));
        } while (fromIndex + count <= toIndex
                && byteCount < maxBytes
                && byteCount + lengths.getInt(toOffset(fromIndex + count)) - maxBytes
                        <= ReplicatedGroup.MAX_READ_EXCESS_BYTES);
        return count;
    }

    long sumLengths(long fromIndex, int count) {
        long byteCount = 0;
        for (int i = 0; i < count; i++) {
            byteCount += lengths.getInt(toOffset(fromIndex + i));
        }
        return byteCount;
    }

    long[] copyLocations(long fromIndex, int count) {
        return Arrays.copyOfRange(locations.elements(), toOffset(fromIndex), toOffset(fromIndex) + count);
    }

    int[] copyLengths(long fromIndex, int count) {
        return Arrays.copyOfRange(lengths.elements(), toOffset(fromIndex), toOffset(fromIndex) + count);
    }

    /** Adds {@code entry}, after removing the entries at and after its index. */
    void add(LogEntry entry, long location, int length) {
        long index = entry.index();
        checkArgument(
                index > base.index() && index <= lastIndex() + 1, "index %s cannot follow %s", index, lastIndex());
        if (index <= lastIndex()) {
            locations.size(toOffset(index));
            lengths.size(toOffset(index));
            termsByStartIndex.tailMap(index).clear();
            membershipsByIndex.tailMap(index).clear();
            cacheLastElements();
        }
        locations.add(location);
        lengths.add(length);
        if (entry.term() != lastTermStart.term()) {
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
        int count = (int) Math.min(newBase.index() - base.index(), locations.size());
        locations.removeElements(0, count);
        lengths.removeElements(0, count);
        locations.trim(2 * locations.size());
        lengths.trim(2 * lengths.size());
        termsByStartIndex.headMap(newBase.index()).clear();
        membershipsByIndex.headMap(newBase.index()).clear();
        termsByStartIndex.put(newBase.index(), newBase.term());
        if (membership != null) {
            membershipsByIndex.put(newBase.index(), membership);
        }
        base = newBase;
        cacheLastElements();
    }

    void reset(LogPosition newBase, @Nullable Membership membership) {
        locations.clear();
        lengths.clear();
        termsByStartIndex.clear();
        membershipsByIndex.clear();
        base = newBase;
        advanceBase(newBase, membership);
    }

    private int toOffset(long index) {
        return (int) (index - base.index() - 1);
    }

    private void cacheLastElements() {
        lastTermStart = new LogPosition(termsByStartIndex.lastEntry().getValue(), termsByStartIndex.lastKey());
        Map.Entry<Long, Membership> entry = membershipsByIndex.lastEntry();
        lastMembership = entry == null ? null : entry.getValue();
        lastMembershipIndex = entry == null ? 0 : entry.getKey();
    }
}
