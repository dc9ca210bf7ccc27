package io.lockstep.protocol.stream;

import io.lockstep.runtime.codec.Checksums;
import it.unimi.dsi.fastutil.HashCommon;

/**
 * One bounded part of the changes of one cut. The first cut of a stream is the start cut of its dataflow, and holds the
 * whole initial content.
 *
 * @param firstCut the cuts in {@code [firstCut, cut)} have no changes; equal to {@code cut} unless {@code part} is 0
 * @param isLast whether {@code cut} is complete after this frame
 * @param payload changes for {@link ChangeReader}; may be empty
 */
public record Frame(long firstCut, long cut, int part, boolean isLast, byte[] payload) {
    /** A producer closes a frame with the change that reaches this size. */
    public static final int TARGET_PAYLOAD_BYTES = 64 << 10;

    private static final int OVERHEAD_BYTES = 64;

    /** Returns whether this is the frame that a consumer at {@code position} needs. */
    public boolean continuesFrom(StreamPosition position) {
        return part == position.part() && firstCut <= position.cut() && position.cut() <= cut;
    }

    public StreamPosition nextPosition() {
        return isLast ? new StreamPosition(cut + 1, 0) : new StreamPosition(cut, part + 1);
    }

    /** Returns what this frame adds to the checksum of its stream. A watermark may replace an empty frame, so that adds 0. */
    public long computeChecksum() {
        if (payload.length == 0) {
            return 0;
        }
        long position = HashCommon.murmurHash3(cut) + part;
        return HashCommon.murmurHash3(
                HashCommon.murmurHash3(position) + Checksums.computeCrc32c(payload, 0, payload.length));
    }

    /** Returns what this frame counts against a credit window or a memory budget. */
    public int sizeBytes() {
        return payload.length + OVERHEAD_BYTES;
    }
}
