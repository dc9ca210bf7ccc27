package io.lockstep.shard.state;

import io.lockstep.runtime.codec.ByteReader;
import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.storage.ByteSlice;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongPredicate;

/** The committed requests of one client in log order, without an object per request. */
final class OutcomeQueue {
    /** What an outcome counts beyond its request record. All replicas must agree on it. */
    private static final int OUTCOME_OVERHEAD_BYTES = 64;

    private static final int MIN_TRIMMED_BYTES = 512;

    /** From {@link #startOffset} on, each outcome's sequence, index and length-prefixed request record. */
    private final ByteWriter outcomes = new ByteWriter();

    private int startOffset;
    private int sizeBytes;
    private long maxSequence;

    /** Whether the store has another content. */
    boolean isChanged;

    boolean isEmpty() {
        return startOffset == outcomes.size();
    }

    /** Returns the size of the new outcome. */
    int addLast(long sequence, long index, ByteSlice requestRecord) {
        outcomes.writeLong(sequence);
        outcomes.writeLong(index);
        outcomes.writeLengthPrefixed(requestRecord.array(), requestRecord.offset(), requestRecord.length());
        maxSequence = Math.max(maxSequence, sequence);
        sizeBytes += OUTCOME_OVERHEAD_BYTES + requestRecord.length();
        return OUTCOME_OVERHEAD_BYTES + requestRecord.length();
    }

    /** Removes outcomes from the start while their sequence is below {@code sequence}, and returns their size. */
    int removeBelow(long sequence) {
        int previousBytes = sizeBytes;
        if (maxSequence < sequence) {
            startOffset = outcomes.size();
            sizeBytes = 0;
            compact();
        }
        while (!isEmpty() && createReader().readLong() < sequence) {
            var _ = removeFirst();
        }
        return previousBytes - sizeBytes;
    }

    long getFirstIndex() {
        ByteReader input = createReader();
        input.skip(Long.BYTES);
        return input.readLong();
    }

    /** Returns the size of the removed outcome. */
    int removeFirst() {
        ByteReader input = createReader();
        input.skip(2 * Long.BYTES);
        int recordBytes = input.readVarInt();
        startOffset = input.position() + recordBytes;
        if (2 * startOffset >= outcomes.size()) {
            compact();
        }
        sizeBytes -= OUTCOME_OVERHEAD_BYTES + recordBytes;
        return OUTCOME_OVERHEAD_BYTES + recordBytes;
    }

    List<RequestHistory.Outcome> listOutcomes(LongPredicate sequenceFilter) {
        List<RequestHistory.Outcome> decoded = new ArrayList<>();
        for (ByteReader input = createReader(); input.hasRemaining(); ) {
            long sequence = input.readLong();
            long index = input.readLong();
            if (sequenceFilter.test(sequence)) {
                decoded.add(new RequestHistory.Outcome(sequence, index, input.readLengthPrefixed()));
            } else {
                input.skip(input.readVarInt());
            }
        }
        return decoded;
    }

    private void compact() {
        byte[] array = outcomes.array();
        int byteCount = outcomes.size() - startOffset;
        outcomes.resetAndTrim(Math.max(MIN_TRIMMED_BYTES, 8 * byteCount));
        outcomes.writeBytes(array, startOffset, byteCount);
        startOffset = 0;
    }

    private ByteReader createReader() {
        return new ByteReader(outcomes.array(), startOffset, outcomes.size() - startOffset);
    }
}
