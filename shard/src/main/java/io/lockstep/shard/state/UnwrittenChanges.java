package io.lockstep.shard.state;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;

import io.lockstep.protocol.shard.RowChangeCursor;
import io.lockstep.shard.change.ChangeBuffer;
import io.lockstep.shard.change.ChangeView;
import io.lockstep.shard.change.RowKey;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;

/**
 * The changes of a shard's log entries that the store may lack: the applied entries and, on the leader, its proposals.
 * They are divided into segments. Only the last one grows, and the earlier ones hold only applied entries.
 */
public final class UnwrittenChanges {
    /** The entries that follow {@code baseIndex}. */
    private static final class Segment {
        final long baseIndex;
        final ChangeBuffer changes = new ChangeBuffer();

        /** Element i is the end of the changes of entry {@code baseIndex + i}. Later changes in the buffer are void. */
        final LongArrayList endPositions = LongArrayList.of(0);

        long endPosition;

        Segment(long baseIndex) {
            this.baseIndex = baseIndex;
        }

        long getLastIndex() {
            return baseIndex + endPositions.size() - 1;
        }

        long getEndPosition(long index) {
            return endPositions.getLong((int) (index - baseIndex));
        }

        void finishEntry() {
            endPosition = changes.getEndPosition();
            endPositions.add(endPosition);
        }

        long findEntryIndex(long position) {
            int low = 1;
            int high = endPositions.size() - 1;
            while (low < high) {
                int middle = (low + high) >>> 1;
                if (endPositions.getLong(middle) <= position) {
                    low = middle + 1;
                } else {
                    high = middle;
                }
            }
            return baseIndex + low;
        }
    }

    private final List<Segment> segments = new ArrayList<>();
    private final RowChangeCursor change = new RowChangeCursor();
    private Segment lastSegment;
    private boolean isLeading;

    UnwrittenChanges(long writtenIndex) {
        lastSegment = new Segment(writtenIndex);
        segments.add(lastSegment);
    }

    public long getLastIndex() {
        return lastSegment.getLastIndex();
    }

    /** Returns an index up to which the store has every change. A running write may have added later ones. */
    long getWrittenIndex() {
        return segments.getFirst().baseIndex;
    }

    /** Adds the entry {@code index}, of any kind. It keeps a large payload, which must not change, and copies others. */
    public void addEntry(long index, byte[] array, int offset, int length) {
        checkArgument(index > getLastIndex(), "entry %s does not follow entry %s", index, getLastIndex());
        // Raft appends entries of its own between a leader's proposals.
        while (getLastIndex() < index - 1) {
            lastSegment.finishEntry();
        }
        change.wrapEntry(array, offset, length);
        lastSegment.changes.addChanges(array, change.nextOffset(), change.endOffset());
        change.clear();
        lastSegment.finishEntry();
    }

    /** Makes {@link #find} and {@link ChangeView#find} available. */
    public void startLeading() {
        isLeading = true;
        segments.forEach(segment -> segment.changes.createHashIndex());
    }

    /** Returns whether {@link #find} is fast, and {@link ChangeView#find} is available. */
    public boolean isIndexed() {
        for (int index = 0; index < segments.size(); index++) {
            if (!segments.get(index).changes.isIndexed()) {
                return false;
            }
        }
        return true;
    }

    public void indexSlice() {
        segments.forEach(segment -> segment.changes.indexSlice());
    }

    boolean isLeading() {
        return isLeading;
    }

    /** Discards the proposals after {@code appliedIndex}, which may never commit. */
    void stopLeading(long appliedIndex) {
        isLeading = false;
        if (getLastIndex() > appliedIndex) {
            startSegment(appliedIndex, appliedIndex);
        }
    }

    /** Ends the last segment at {@code appliedIndex}, so that {@link #removeThrough} can free it. */
    void sealThrough(long appliedIndex) {
        startSegment(appliedIndex, getLastIndex());
    }

    /** Leaves the old buffer unchanged, because other threads may be reading it. */
    private void startSegment(long baseIndex, long lastIndex) {
        Segment previous = lastSegment;
        lastSegment = new Segment(baseIndex);
        segments.add(lastSegment);
        if (isLeading) {
            lastSegment.changes.createHashIndex();
        }
        for (long index = baseIndex + 1; index <= lastIndex; index++) {
            lastSegment.changes.addChanges(
                    previous.changes, previous.getEndPosition(index - 1), previous.getEndPosition(index));
            lastSegment.finishEntry();
        }
        previous.endPosition = previous.getEndPosition(baseIndex);
        previous.endPositions.size((int) (baseIndex - previous.baseIndex) + 1);
        if (previous.baseIndex == baseIndex) {
            segments.remove(previous);
        }
    }

    void removeThrough(long sealedIndex) {
        segments.removeIf(segment -> segment.baseIndex < sealedIndex);
        checkState(getWrittenIndex() == sealedIndex, "no segment starts after index %s", sealedIndex);
    }

    /** Returns the heap of the segments after {@code sealedIndex}. */
    long computeBytesAfter(long sealedIndex) {
        long byteCount = 0;
        for (int index = segments.size() - 1; index >= 0 && segments.get(index).baseIndex >= sealedIndex; index--) {
            Segment segment = segments.get(index);
            byteCount += segment.changes.getSizeBytes() + (long) Long.BYTES * segment.endPositions.elements().length;
        }
        return byteCount;
    }

    /** Moves {@code result} to the newest change of {@code key}, or returns false if there is none. */
    public boolean find(RowKey key, RowChangeCursor result) {
        for (int index = segments.size() - 1; index >= 0; index--) {
            Segment segment = segments.get(index);
            if (segment.changes.find(key, segment.endPosition, result) != ChangeBuffer.NOT_FOUND) {
                return true;
            }
        }
        return false;
    }

    /** Returns an index at or after the last entry that changed {@code key}. */
    public long getWriteIndex(RowKey key) {
        for (Segment segment : segments.reversed()) {
            long position = segment.changes.find(key, segment.endPosition, new RowChangeCursor());
            if (position != ChangeBuffer.NOT_FOUND) {
                return segment.findEntryIndex(position);
            }
        }
        return getWrittenIndex();
    }

    /** Returns the changes of the entries up to {@code index}, oldest first. */
    public List<ChangeView> listViewsThrough(long index) {
        return listViews(getWrittenIndex(), index);
    }

    List<ChangeView> listViews(long sealedIndex, long throughIndex) {
        List<ChangeView> views = new ArrayList<>(segments.size());
        for (Segment segment : segments) {
            long endPosition =
                    segment.getEndPosition(Math.clamp(throughIndex, segment.baseIndex, segment.getLastIndex()));
            if (segment.baseIndex >= sealedIndex && endPosition > 0) {
                views.add(segment.changes.createView(endPosition));
            }
        }
        return views;
    }
}
