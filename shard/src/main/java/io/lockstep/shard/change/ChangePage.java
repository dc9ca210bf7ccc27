package io.lockstep.shard.change;

import static java.util.Objects.requireNonNull;

import io.lockstep.protocol.shard.RowChangeCursor;
import io.lockstep.runtime.codec.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * Consecutive changes in {@link io.lockstep.protocol.shard.EntryFormat}. A <em>position</em> is a page index and an offset
 * in one long, so positions ascend in the order of appending.
 */
final class ChangePage {
    final byte[] array;
    final int startOffset;
    int endOffset;

    private final @Nullable ByteWriter writer;

    ChangePage(int capacity) {
        this.writer = new ByteWriter(capacity);
        this.array = writer.array();
        this.startOffset = 0;
    }

    /** Creates a full page over an array that belongs to a log entry. */
    ChangePage(byte[] array, int startOffset, int endOffset) {
        this.writer = null;
        this.array = array;
        this.startOffset = startOffset;
        this.endOffset = endOffset;
    }

    int getFreeBytes() {
        return writer == null ? 0 : array.length - endOffset;
    }

    /** Returns the writer to which the caller appends exactly {@code byteCount} bytes, which must be free. */
    ByteWriter startAppend(int byteCount) {
        requireNonNull(writer).setSize(endOffset);
        endOffset += byteCount;
        return writer;
    }

    static long toPosition(int pageIndex, int offset) {
        return (long) pageIndex << Integer.SIZE | offset;
    }

    static int getPageIndex(long position) {
        return (int) (position >>> Integer.SIZE);
    }

    static int getOffset(long position) {
        return (int) position;
    }

    /** Moves {@code change} to the change at {@code position}. */
    static void readChange(ChangePage[] pages, long position, RowChangeCursor change) {
        byte[] array = pages[getPageIndex(position)].array;
        change.wrapChanges(array, getOffset(position), array.length - getOffset(position));
        change.nextIncludingIndexEntries();
    }

    /** Returns the offset at which the changes from {@code position} on start in this page, which has {@code pageIndex}. */
    int clipStart(int pageIndex, long position) {
        return pageIndex == getPageIndex(position) ? getOffset(position) : startOffset;
    }

    int clipEnd(int pageIndex, long position) {
        return pageIndex == getPageIndex(position) ? getOffset(position) : endOffset;
    }
}
