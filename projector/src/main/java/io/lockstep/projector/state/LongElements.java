package io.lockstep.projector.state;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.primitives.Bytes;
import io.lockstep.runtime.codec.ByteReader;
import io.lockstep.runtime.codec.ByteWriter;
import java.util.Arrays;

/**
 * The long elements of a stage's multisets, each stored once, in chunks. A {@link MultisetNode} holds a reference
 * instead: the element's first bytes and its digest. References are recognised by their length, so an element of that
 * length counts as long too.
 */
final class LongElements {
    private static final int MAX_INLINE_BYTES = 8 << 10;
    private static final int PREFIX_BYTES = 1 << 10;
    private static final int DIGEST_BYTES = 32;
    private static final int CHUNK_BYTES = 128 << 10;

    static final int REFERENCE_BYTES = PREFIX_BYTES + DIGEST_BYTES;

    private final StageState state;

    /** From a digest to the element's length and reference count. */
    private final StateTable headers;

    /** From a digest and an offset within the element to its bytes. */
    private final StateTable chunks;

    private final StateRecord header;
    private final StateRecord chunk;

    /** Starts with the digest of the element that {@link #header} is at. */
    private final ByteWriter key = new ByteWriter();

    private int elementLength;
    private long referenceCount;

    LongElements(StageState state, StateTable headers, StateTable chunks) {
        this.state = state;
        this.headers = headers;
        this.chunks = chunks;
        header = state.createCursor();
        chunk = state.createCursor();
    }

    static boolean isLong(int length) {
        return length > MAX_INLINE_BYTES || length == REFERENCE_BYTES;
    }

    /** Returns a reference to the first {@code length} bytes of {@code element}, which its holder must {@link #release}. */
    byte[] store(byte[] element, int length) {
        byte[] reference =
                Bytes.concat(Arrays.copyOf(element, PREFIX_BYTES), StateTable.computeDigest(element, 0, length));
        if (!tryLoadHeader(reference, 0)) {
            elementLength = length;
            for (int offset = 0; offset < length; offset += CHUNK_BYTES) {
                chunks.find(toChunkKey(offset), chunk);
                chunk.setValue(element, offset, Math.min(length - offset, CHUNK_BYTES));
            }
        }
        setReferenceCount(referenceCount + 1);
        return reference;
    }

    /** Counts a further holder of the bytes of a node's entry, if they are a reference. */
    void retain(byte[] array, int offset, int length) {
        if (length == REFERENCE_BYTES) {
            loadHeader(array, offset);
            setReferenceCount(referenceCount + 1);
        }
    }

    /** Reverses {@link #retain}. */
    void release(byte[] array, int offset, int length) {
        if (length == REFERENCE_BYTES) {
            loadHeader(array, offset);
            setReferenceCount(referenceCount - 1);
        }
    }

    void copyElement(byte[] array, int referenceOffset, ByteWriter output) {
        loadHeader(array, referenceOffset);
        output.reserve(elementLength);
        for (int offset = 0; offset < elementLength; offset += CHUNK_BYTES) {
            output.writeBytes(readChunk(offset));
        }
    }

    /** Compares the referenced element with the first bytes of {@code other}, and reads only as far as they are equal. */
    int compare(byte[] array, int referenceOffset, byte[] other, int otherLength) {
        state.checkLongValuesSupported();
        int comparison = Arrays.compareUnsigned(
                array, referenceOffset, referenceOffset + PREFIX_BYTES, other, 0, Math.min(otherLength, PREFIX_BYTES));
        if (comparison != 0) {
            return comparison;
        }
        loadHeader(array, referenceOffset);
        for (int offset = 0; offset < elementLength && comparison == 0; offset += CHUNK_BYTES) {
            byte[] bytes = readChunk(offset);
            comparison = Arrays.compareUnsigned(
                    bytes, 0, bytes.length, other, offset, Math.min(otherLength, offset + bytes.length));
        }
        return comparison != 0 ? comparison : elementLength - otherLength;
    }

    private void loadHeader(byte[] array, int referenceOffset) {
        checkState(tryLoadHeader(array, referenceOffset), "a referenced element is missing");
    }

    private boolean tryLoadHeader(byte[] array, int referenceOffset) {
        state.checkLongValuesSupported();
        key.reset();
        key.writeBytes(array, referenceOffset + PREFIX_BYTES, DIGEST_BYTES);
        headers.find(key, header);
        ByteReader value = header.readValue();
        elementLength = header.isEmpty() ? 0 : value.readVarInt();
        referenceCount = header.isEmpty() ? 0 : value.readVarLong();
        return referenceCount > 0;
    }

    private void setReferenceCount(long count) {
        ByteWriter value = new ByteWriter();
        if (count > 0) {
            value.writeVarInt(elementLength);
            value.writeVarLong(count);
        }
        header.setValue(value);
        for (int offset = 0; count == 0 && offset < elementLength; offset += CHUNK_BYTES) {
            chunks.find(toChunkKey(offset), chunk);
            chunk.resize(0);
        }
    }

    private byte[] readChunk(int offset) {
        byte[] bytes = chunks.copyValue(toChunkKey(offset));
        checkState(bytes.length > 0, "an element of %s bytes lacks its chunk at offset %s", elementLength, offset);
        state.countLoadedBytes(bytes.length);
        return bytes;
    }

    private ByteWriter toChunkKey(int offset) {
        key.setSize(DIGEST_BYTES);
        key.writeInt(offset);
        return key;
    }
}
