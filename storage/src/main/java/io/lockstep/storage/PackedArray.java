package io.lockstep.storage;

import java.util.AbstractList;
import java.util.Iterator;
import java.util.NoSuchElementException;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A long array that keeps its {@link RowCodec} form, and decodes an element whenever it is read. As objects, the
 * elements of one row could take 25 times its size. Immutable.
 */
public final class PackedArray extends AbstractList<@Nullable Object> {
    /** A shorter array is decoded at once. */
    static final int MIN_ELEMENT_COUNT = 2048;

    private static final int ELEMENTS_PER_OFFSET = 16;

    private final byte[] payload;
    private final int elementCount;
    private final int[] offsets;
    private final long decodedBytes;

    PackedArray(byte[] payload, int elementCount) {
        this.payload = payload;
        this.elementCount = elementCount;
        this.offsets = new int[Math.ceilDiv(elementCount, ELEMENTS_PER_OFFSET)];
        long byteCount = 0;
        for (int index = 0, offset = 0; index < elementCount; index++) {
            if (index % ELEMENTS_PER_OFFSET == 0) {
                offsets[index / ELEMENTS_PER_OFFSET] = offset;
            }
            int end = RowCodec.skipField(payload, offset);
            byteCount += switch (RowCodec.typeAt(payload, offset)) {
                case NULL, BOOLEAN, LONG, DOUBLE -> 24;
                case ARRAY -> 120; // An interval: a list of three Longs.
                default -> 48 + 2L * (end - offset - 1);
            };
            offset = end;
        }
        this.decodedBytes = byteCount;
    }

    /** Estimates the heap size of this object. */
    public long estimatePackedBytes() {
        return 80 + payload.length + (long) Integer.BYTES * offsets.length;
    }

    /** Estimates the heap size of a list of the decoded elements. */
    public long estimateDecodedBytes() {
        return decodedBytes;
    }

    byte[] getPayload() {
        return payload;
    }

    @Override
    public int size() {
        return elementCount;
    }

    @Override
    public @Nullable Object get(int index) {
        int offset = offsets[Objects.checkIndex(index, elementCount) / ELEMENTS_PER_OFFSET];
        return RowCodec.readValue(payload, RowCodec.skipFields(payload, offset, index % ELEMENTS_PER_OFFSET));
    }

    @Override
    public Iterator<@Nullable Object> iterator() {
        return new Iterator<@Nullable Object>() {
            private int offset;

            @Override
            public boolean hasNext() {
                return offset < payload.length;
            }

            @Override
            public @Nullable Object next() {
                if (!hasNext()) {
                    throw new NoSuchElementException();
                }
                Object element = RowCodec.readValue(payload, offset);
                offset = RowCodec.skipField(payload, offset);
                return element;
            }
        };
    }
}
