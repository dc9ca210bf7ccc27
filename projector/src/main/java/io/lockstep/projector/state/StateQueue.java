package io.lockstep.projector.state;

import io.lockstep.runtime.codec.ByteReader;
import io.lockstep.runtime.codec.ByteWriter;

/**
 * A queue of byte strings that is empty between steps. All but its ends is stage state, so it counts against the cache
 * and spills to the store.
 */
public final class StateQueue {
    private static final int CHUNK_BYTES = 15 << 10;

    private final StateTable chunks;
    private final StateRecord chunk;
    private final ByteWriter chunkKey = new ByteWriter();
    private ByteWriter head = new ByteWriter();
    private ByteWriter tail = new ByteWriter();
    private int headOffset;
    private long firstChunkNumber;
    private long endChunkNumber;

    public StateQueue(StageState state) {
        chunks = state.createTemporaryTable();
        chunk = state.createCursor();
    }

    public boolean isEmpty() {
        return headOffset == head.size() && firstChunkNumber == endChunkNumber && tail.size() == 0;
    }

    public void add(ByteWriter element) {
        // A length never spans two chunks.
        if (tail.size() + Integer.BYTES > CHUNK_BYTES) {
            storeTail();
        }
        tail.writeInt(element.size());
        for (int offset = 0; offset < element.size(); ) {
            if (tail.size() == CHUNK_BYTES) {
                storeTail();
            }
            int length = Math.min(element.size() - offset, CHUNK_BYTES - tail.size());
            tail.appendBytes(element.array(), offset, length);
            offset += length;
        }
    }

    /** Removes the first element, and appends it to {@code output}. */
    public void removeFirst(ByteWriter output) {
        fillHead();
        int remainingBytes = new ByteReader(head.array(), headOffset, head.size() - headOffset).readInt();
        headOffset += Integer.BYTES;
        output.reserve(remainingBytes);
        while (remainingBytes > 0) {
            fillHead();
            int length = Math.min(remainingBytes, head.size() - headOffset);
            output.appendBytes(head.array(), headOffset, length);
            headOffset += length;
            remainingBytes -= length;
        }
    }

    private void storeTail() {
        findChunk(endChunkNumber++);
        chunk.setValue(tail);
        tail.reset();
    }

    private void fillHead() {
        if (headOffset < head.size()) {
            return;
        }
        head.reset();
        headOffset = 0;
        if (firstChunkNumber < endChunkNumber) {
            findChunk(firstChunkNumber++);
            head.appendBytes(chunk.bytes(), chunk.valueOffset(), chunk.valueLength());
            chunk.resize(0);
        } else {
            ByteWriter empty = head;
            head = tail;
            tail = empty;
            firstChunkNumber = 0;
            endChunkNumber = 0;
        }
    }

    private void findChunk(long number) {
        chunkKey.reset();
        chunkKey.writeLong(number);
        chunks.find(chunkKey, chunk);
    }
}
