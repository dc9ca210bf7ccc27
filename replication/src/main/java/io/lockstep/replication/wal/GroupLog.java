package io.lockstep.replication.wal;

import static com.google.common.base.Preconditions.checkState;

import io.lockstep.replication.EntryView;
import io.lockstep.replication.LogEntry;
import io.lockstep.replication.LogPosition;
import io.lockstep.replication.Membership;
import io.lockstep.replication.raft.DiskHealth;
import io.lockstep.replication.raft.HardState;
import io.lockstep.replication.raft.RaftLog;
import io.lockstep.runtime.memory.LargeArrays;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One group's view of the shared log. */
public final class GroupLog implements RaftLog {
    /** During replay: the term of a base whose state record has not been read yet. */
    private static final long UNKNOWN_TERM = -1;

    private final WriteAheadLog wal;
    private final int groupId;
    private final EntryIndex entryIndex = new EntryIndex();
    private final Runnable ownerNotifier = this::notifyOwner;
    private @Nullable Owner owner;
    private HardState hardState = HardState.INITIAL;
    private long repairedDamageId;

    // The locations of the latest records that changed the hard state and that replaced all entries.
    private long hardStateLocation;
    private long resetLocation;

    /** A location in the latest frame whose fsync {@link #owner} will be, or has been, notified of. */
    private long notifiedLocation;

    /** Counts the changes that invalidate a read from disk that is in progress. */
    private long rewriteCount;

    /** The replica that uses this log. */
    public interface Owner {
        void onDurable();

        /** Returns the highest index that a restart would not apply again. */
        long durableAppliedIndex();

        /** Returns the highest index that no follower or reader is expected to request. */
        long computeConsumedIndex();
    }

    GroupLog(WriteAheadLog wal, int groupId) {
        this.wal = wal;
        this.groupId = groupId;
    }

    public int groupId() {
        return groupId;
    }

    public void setOwner(Owner owner) {
        this.owner = owner;
    }

    @Override
    public HardState hardState() {
        return hardState;
    }

    @Override
    public void saveHardState(HardState state) {
        if (!state.equals(hardState)) {
            hardState = state;
            hardStateLocation = wal.writer().openFrameLocation();
            writeState();
        }
    }

    @Override
    public boolean isHardStateDurable() {
        return hardStateLocation < wal.writer().durableLocation();
    }

    @Override
    public LogPosition basePosition() {
        return entryIndex.base();
    }

    @Override
    public long baseIndex() {
        return entryIndex.baseIndex();
    }

    @Override
    public long lastIndex() {
        return entryIndex.lastIndex();
    }

    @Override
    public long durableIndex() {
        long durableLocation = wal.writer().durableLocation();
        return resetLocation < durableLocation ? entryIndex.findLastIndexBefore(durableLocation) : 0;
    }

    @Override
    public long getTerm(long index) {
        return entryIndex.getTerm(index);
    }

    @Override
    public long findTermStart(long index) {
        return entryIndex.findTermStart(index);
    }

    @Override
    public @Nullable Membership findMembership(long index) {
        return entryIndex.findMembership(index);
    }

    @Override
    public long lastMembershipIndex() {
        return entryIndex.lastMembershipIndex();
    }

    @Override
    public void append(EntryView entry) {
        if (entry.index() <= lastIndex()) {
            rewriteCount++;
        }
        LogTail tail = wal.writer().tail();
        long location = WalFormat.writeEntry(tail, groupId, entry);
        entryIndex.add(entry, location, (int) (tail.endLocation() - location));
        wal.countAppendedEntry();
    }

    @Override
    public void notifyWhenDurable() {
        if (lastIndex() > baseIndex()) {
            notifyWhenDurable(entryIndex.getLocation(lastIndex()));
        }
    }

    private void notifyWhenDurable(long location) {
        FrameWriter writer = wal.writer();
        if (notifiedLocation < Math.min(location, writer.openFrameLocation()) && location >= writer.durableLocation()) {
            notifiedLocation = location;
            writer.runWhenDurable(location, ownerNotifier);
        }
    }

    private void notifyOwner() {
        if (owner != null) {
            owner.onDurable();
        }
    }

    @Override
    public boolean acceptsEntries() {
        return wal.acceptsEntries();
    }

    @Override
    public DiskHealth getDiskHealth() {
        return wal.getDiskHealth();
    }

    @Override
    public void reset(LogPosition base, Membership membership) {
        rewriteCount++;
        resetLocation = wal.writer().openFrameLocation();
        entryIndex.reset(base, membership);
        WalFormat.writeRemoval(wal.writer().tail(), groupId);
        writeState();
    }

    @Override
    public void read(long fromIndex, long toIndex, int maxBytes, Consumer<List<LogEntry>> callback) {
        readEntries(fromIndex, toIndex, maxBytes, false, callback);
    }

    @Override
    public boolean tryViewEntry(long index, EntryView target) {
        LogTail tail = wal.writer().tail();
        long location = entryIndex.getLocation(index);
        if (!tail.contains(location)) {
            return false;
        }
        WalFormat.viewEntry(tail, location, entryIndex.getLength(index), target);
        return true;
    }

    @Override
    public int getEntryBytes(long index) {
        return index <= baseIndex() || index > lastIndex() ? 0 : entryIndex.getLength(index);
    }

    private void readEntries(
            long fromIndex, long toIndex, int maxBytes, boolean hasMemory, Consumer<List<LogEntry>> callback) {
        long endIndex = Math.min(toIndex, lastIndex());
        if (fromIndex <= baseIndex() || fromIndex > endIndex) {
            callback.accept(List.of());
            return;
        }
        int count = entryIndex.countEntries(fromIndex, endIndex, maxBytes);
        if (wal.writer().tail().contains(entryIndex.getLocation(fromIndex))) {
            callback.accept(copyCachedEntries(fromIndex, count));
            return;
        }
        long byteCount = entryIndex.sumLengths(fromIndex, count);
        if (hasMemory || byteCount < LargeArrays.MIN_BYTES) {
            readFromDisk(
                    fromIndex, count, callback, () -> readEntries(fromIndex, toIndex, maxBytes, hasMemory, callback));
            return;
        }
        var _ = wal.runtime()
                .largeArrays()
                .getPool()
                .reserveWhenAvailable(
                        byteCount,
                        wal.loop(),
                        reservation -> readEntries(fromIndex, toIndex, maxBytes, true, entries -> {
                            callback.accept(entries);
                            reservation.release();
                        }));
    }

    @Override
    public boolean isDamaged() {
        return repairedDamageId < wal.damageId();
    }

    @Override
    public void markRepaired() {
        if (repairedDamageId != wal.damageId()) {
            repairedDamageId = wal.damageId();
            writeState();
        }
    }

    void close() {
        rewriteCount++;
        entryIndex.reset(basePosition(), findMembership(baseIndex()));
    }

    long findLastIndexInSegment(int segmentId) {
        return entryIndex.findLastIndexBefore(WalFormat.toLocation(segmentId + 1, 0));
    }

    long computeDiscardableIndex(boolean overLimit) {
        if (owner == null) {
            return baseIndex();
        }
        long consumedIndex = overLimit ? Long.MAX_VALUE : owner.computeConsumedIndex();
        return Math.max(baseIndex(), Math.min(owner.durableAppliedIndex(), consumedIndex));
    }

    void discardUpTo(long index) {

        entryIndex.advanceBase(getPosition(index), findMembership(index));
        writeState();
    }

    /** Rewrites the entries that cannot be discarded at the end of the log, if they fit in {@code maxBytes}. */
    void relocateUnappliedEntries(int maxBytes) {
        long discardableIndex = computeDiscardableIndex(true);
        if (discardableIndex + entryIndex.countEntries(discardableIndex + 1, lastIndex(), maxBytes) < lastIndex()) {
            return;
        }
        long rewriteCountAtStart = rewriteCount;
        read(discardableIndex + 1, lastIndex(), maxBytes, entries -> {
            if (rewriteCount == rewriteCountAtStart
                    && !entries.isEmpty()
                    && entries.getLast().index() == lastIndex()) {
                // One frame holds all the copies, so a crash keeps either them or the originals.
                entries.forEach(entry -> append(EntryView.of(entry)));
                writeState();
            }
        });
    }

    void replayEntry(EntryView entry, long location, int length) {
        if (entry.index() <= baseIndex() || entry.index() > lastIndex() + 1) {
            // The predecessor was in a deleted segment. The state record that allowed the deletion follows.
            entryIndex.reset(
                    entry.index() == 1 ? LogPosition.ZERO : new LogPosition(UNKNOWN_TERM, entry.index() - 1), null);
        }
        entryIndex.add(entry, location, length);
    }

    void replayState(GroupState state) {
        hardState = state.hardState();
        repairedDamageId = state.repairedDamageId();
        if (state.base().index() >= baseIndex()) {
            entryIndex.advanceBase(state.base(), state.baseMembership());
        }
    }

    void finishReplay() {
        // Both cases arise only when corruption has removed a state record.
        if (basePosition().term() == UNKNOWN_TERM) {
            entryIndex.reset(LogPosition.ZERO, null);
        }
        if (hardState.term() < lastPosition().term()) {
            hardState = new HardState(lastPosition().term(), HardState.ABSTAINED);
        }
    }

    private void readFromDisk(long fromIndex, int count, Consumer<List<LogEntry>> callback, Runnable retry) {
        long lastUncachedIndex =
                entryIndex.findLastIndexBefore(wal.writer().tail().startLocation());
        int diskCount = (int) Math.min(count, lastUncachedIndex + 1 - fromIndex);
        long[] locations = entryIndex.copyLocations(fromIndex, diskCount);
        int[] lengths = entryIndex.copyLengths(fromIndex, diskCount);
        List<LogEntry> cachedEntries = copyCachedEntries(fromIndex + diskCount, count - diskCount);
        long rewriteCountAtStart = rewriteCount;
        BooleanSupplier isCurrent = () -> rewriteCount == rewriteCountAtStart && fromIndex > baseIndex();
        wal.loop()
                .runBlocking(
                        () -> wal.files().readEntries(locations, lengths),
                        entries -> {
                            if (isCurrent.getAsBoolean()) {
                                entries.addAll(cachedEntries);
                                callback.accept(entries);
                            } else {
                                retry.run();
                            }
                        },
                        failure -> {
                            if (isCurrent.getAsBoolean()) {
                                wal.runtime().halt(failure);
                            } else {
                                retry.run();
                            }
                        });
    }

    private List<LogEntry> copyCachedEntries(long fromIndex, int count) {
        List<LogEntry> entries = new ArrayList<>(count);
        EntryView entry = new EntryView();
        for (long index = fromIndex; index < fromIndex + count; index++) {
            checkState(tryViewEntry(index, entry), "index %s of group %s is not in memory", index, groupId);
            entries.add(entry.toEntry());
        }
        return entries;
    }

    private void writeState() {
        GroupState state = new GroupState(hardState, basePosition(), findMembership(baseIndex()), repairedDamageId);
        WalFormat.writeState(wal.writer().tail(), groupId, state);
        notifyWhenDurable(wal.writer().openFrameLocation());
    }
}
