package io.lockstep.projector.state;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import io.lockstep.runtime.codec.ByteReader;
import io.lockstep.runtime.codec.ByteWriter;
import java.nio.ByteBuffer;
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
    private final StateTable<Header> headers;
    private final StateTable<Chunk> chunks;
    private long readBytes;

    LongElements(StageState state, StateTable<Header> headers, StateTable<Chunk> chunks) {
        this.state = state;
        this.headers = headers;
        this.chunks = chunks;
    }

    /** Returns the size of all chunks that have been read. */
    long getReadBytes() {
        return readBytes;
    }

    /** Returns what a node holds for {@code element}: itself, or a reference that it must {@link #release}. */
    byte[] store(byte[] element) {
        if (element.length <= MAX_INLINE_BYTES && element.length != REFERENCE_BYTES) {
            return element;
        }
        state.checkLongValuesSupported();
        byte[] digest = StateTable.computeDigest(element);
        Header header = headers.get(digest);
        if (header.referenceCount++ == 0) {
            header.length = element.length;
            for (int offset = 0; offset < element.length; offset += CHUNK_BYTES) {
                setChunk(
                        digest,
                        offset,
                        Arrays.copyOfRange(element, offset, Math.min(element.length, offset + CHUNK_BYTES)));
            }
        }
        header.markDirty();
        return Bytes.concat(Arrays.copyOf(element, PREFIX_BYTES), digest);
    }

    /** Counts a further holder of a result of {@link #store}. */
    void retain(byte[] stored) {
        if (stored.length == REFERENCE_BYTES) {
            Header header = getHeader(stored, 0);
            header.referenceCount++;
            header.markDirty();
        }
    }

    void release(byte[] array, int referenceOffset) {
        Header header = getHeader(array, referenceOffset);
        if (--header.referenceCount == 0) {
            for (int offset = 0; offset < header.length; offset += CHUNK_BYTES) {
                setChunk(header.keyBytes(), offset, Chunk.NO_BYTES);
            }
        }
        header.markDirty();
    }

    byte[] readElement(byte[] array, int referenceOffset) {
        Header header = getHeader(array, referenceOffset);
        ByteBuffer element = ByteBuffer.wrap(new byte[header.length]);
        while (element.hasRemaining()) {
            element.put(readChunk(header, element.position()));
        }
        return element.array();
    }

    /** Compares the referenced element with {@code other}, and reads only as far as they are equal. */
    int compare(byte[] array, int referenceOffset, byte[] other) {
        state.checkLongValuesSupported();
        int comparison = Arrays.compareUnsigned(
                array, referenceOffset, referenceOffset + PREFIX_BYTES, other, 0, Math.min(other.length, PREFIX_BYTES));
        if (comparison != 0) {
            return comparison;
        }
        Header header = getHeader(array, referenceOffset);
        for (int offset = 0; offset < header.length && comparison == 0; offset += CHUNK_BYTES) {
            byte[] chunk = readChunk(header, offset);
            comparison = Arrays.compareUnsigned(
                    chunk, 0, chunk.length, other, offset, Math.min(other.length, offset + chunk.length));
        }
        return comparison != 0 ? comparison : header.length - other.length;
    }

    private Header getHeader(byte[] array, int referenceOffset) {
        state.checkLongValuesSupported();
        Header header = headers.get(
                Arrays.copyOfRange(array, referenceOffset + PREFIX_BYTES, referenceOffset + REFERENCE_BYTES));
        checkState(header.referenceCount > 0, "a referenced element is missing");
        return header;
    }

    private byte[] readChunk(Header header, int offset) {
        byte[] bytes = chunks.peek(toChunkKey(header.keyBytes(), offset)).bytes;
        checkState(bytes.length > 0, "an element of %s bytes lacks its chunk at offset %s", header.length, offset);
        readBytes += bytes.length;
        return bytes;
    }

    private void setChunk(byte[] digest, int offset, byte[] bytes) {
        Chunk chunk = chunks.get(toChunkKey(digest, offset));
        chunk.bytes = bytes;
        chunk.markDirty();
    }

    private static byte[] toChunkKey(byte[] digest, int offset) {
        return Bytes.concat(digest, Ints.toByteArray(offset));
    }

    /** Stored under an element's digest. */
    static final class Header extends StateEntry {
        private int length;
        private long referenceCount;

        Header(StateTable<?> table, byte[] key) {
            super(table, key);
        }

        @Override
        protected boolean isEmpty() {
            return referenceCount == 0;
        }

        @Override
        protected void write(ByteWriter output) {
            output.writeVarInt(length);
            output.writeVarLong(referenceCount);
        }

        @Override
        protected void read(ByteReader input) {
            length = input.readVarInt();
            referenceCount = input.readVarLong();
        }

        @Override
        protected int estimateBytes() {
            return 16;
        }
    }

    /** Stored under an element's digest and the offset within it. */
    static final class Chunk extends StateEntry {
        private static final byte[] NO_BYTES = {};

        private byte[] bytes = NO_BYTES;

        Chunk(StateTable<?> table, byte[] key) {
            super(table, key);
        }

        @Override
        protected boolean isEmpty() {
            return bytes.length == 0;
        }

        @Override
        protected void write(ByteWriter output) {
            output.writeBytes(bytes);
        }

        @Override
        protected void read(ByteReader input) {
            bytes = input.readBytes(input.remaining());
        }

        @Override
        protected int estimateBytes() {
            return 24 + bytes.length;
        }
    }
}
