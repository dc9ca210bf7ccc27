package io.lockstep.replication;

import io.lockstep.runtime.memory.LargeArrays;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A reusable view of a {@link LogEntry} whose payload is a range of a buffer. The view and the bytes are valid only
 * during the call that receives it. A payload of {@link LargeArrays#MIN_BYTES} or more is a whole, immutable array.
 */
public final class EntryView {
    private static final byte[] NO_BYTES = {};

    private long term;
    private long index;
    private @Nullable Membership membership;
    private byte[] array = NO_BYTES;
    private int offset;
    private int length;

    public static EntryView of(LogEntry entry) {
        EntryView view = new EntryView();
        view.setHeader(entry.term(), entry.index(), entry.membership());
        view.setPayload(entry.payload(), 0, entry.payload().length);
        return view;
    }

    public void setHeader(long term, long index, @Nullable Membership membership) {
        this.term = term;
        this.index = index;
        this.membership = membership;
    }

    public void setPayload(byte[] array, int offset, int length) {
        this.array = array;
        this.offset = offset;
        this.length = length;
    }

    /** Drops the reference to the payload, which no memory pool may count any more. */
    public void clearPayload() {
        setPayload(NO_BYTES, 0, 0);
    }

    public long term() {
        return term;
    }

    public long index() {
        return index;
    }

    public LogPosition position() {
        return new LogPosition(term, index);
    }

    public @Nullable Membership membership() {
        return membership;
    }

    public boolean isCommand() {
        return length > 0;
    }

    public byte[] array() {
        return array;
    }

    public int offset() {
        return offset;
    }

    public int length() {
        return length;
    }

    /** Returns the payload as an array that the caller may keep but must not change. A large one is not copied. */
    public byte[] toPayload() {
        return length >= LargeArrays.MIN_BYTES ? array : Arrays.copyOfRange(array, offset, offset + length);
    }

    public LogEntry toEntry() {
        return new LogEntry(term, index, toPayload(), membership);
    }
}
