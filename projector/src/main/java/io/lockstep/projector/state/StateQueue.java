package io.lockstep.projector.state;

import io.lockstep.runtime.codec.ByteWriter;

/**
 * A queue of byte strings that is empty between steps. All but its ends is stage state, so it counts against the cache
 * and spills to the store.
 */
public final class StateQueue {
    private static final int CHUNK_BYTES = 12 << 10;

    private final StateTable chunks;
    private final StateRecord chunk;
    private final ByteWriter chunkKey = new ByteWriter();
    private ByteWriter head;
    private ByteWriter tail;
    private int addedOffset;
    private int removedOffset;
    private int removedEndOffset;
    private long firstChunkNumber;
    private long endChunkNumber;

    public StateQueue(StageState state) {
        chunks = state.createTemporaryTable();
        chunk = state.createCursor();
        head = state.createBuffer();
        tail = state.createBuffer();
    }

    /** Returns the writer to which the caller appends the next element. {@link #finishElement} must follow. */
    public ByteWriter startElement() {
        tail.writeInt(0);
        addedOffset = tail.size();
        return tail;
    }

    public void finishElement() {
        ByteArrays.setInt(tail.array(), addedOffset - Integer.BYTES, tail.size() - addedOffset);
        if (tail.size() >= CHUNK_BYTES) {
            findChunk(endChunkNumber++);
            chunk.setValue(tail);
            tail.resetAndTrim();
        }
    }

    /** Removes the first element, which stays in {@link #array} until the next call. Returns false if there is none. */
    public boolean removeFirst() {
        if (removedEndOffset == head.size() && !refillHead()) {
            return false;
        }
        removedOffset = removedEndOffset + Integer.BYTES;
        removedEndOffset = removedOffset + ByteArrays.getInt(head.array(), removedEndOffset);
        return true;
    }

    public byte[] array() {
        return head.array();
    }

    public int elementOffset() {
        return removedOffset;
    }

    public int elementLength() {
        return removedEndOffset - removedOffset;
    }

    private boolean refillHead() {
        head.resetAndTrim();
        removedEndOffset = 0;
        if (firstChunkNumber < endChunkNumber) {
            findChunk(firstChunkNumber++);
            head.writeBytes(chunk.bytes(), chunk.valueOffset(), chunk.valueLength());
            chunk.resize(0);
        } else {
            ByteWriter empty = head;
            head = tail;
            tail = empty;
            firstChunkNumber = 0;
            endChunkNumber = 0;
        }
        return head.size() > 0;
    }

    private void findChunk(long number) {
        chunkKey.reset();
        chunkKey.writeLong(number);
        chunks.find(chunkKey, chunk);
    }
}
