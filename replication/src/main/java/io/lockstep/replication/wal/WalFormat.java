package io.lockstep.replication.wal;

import io.lockstep.replication.LogEntry;
import io.lockstep.replication.Membership;
import io.lockstep.runtime.codec.ByteReader;
import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.runtime.codec.Checksums;
import io.lockstep.runtime.codec.Codec;
import io.lockstep.runtime.memory.LargeArrays;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The bytes of a segment: a sequence of frames, then zeros. One frame is one write and one fsync, and replay takes it
 * whole or not at all.
 *
 * <pre>
 * frame:  magic(4) checksum(4) length(4) version(1) sequence(8) record*
 * record: type(1) groupId(varint) body
 * entry:  length(4) checksum(4) term(varint) index(varint) hasMembership(1) membership? payload
 * </pre>
 *
 * <p>A frame's checksum also covers its location, so a copy of a frame inside a payload is not a valid frame. An entry
 * has a checksum of its own because it is also read alone.
 */
final class WalFormat {
    static final int FRAME_HEADER_BYTES = 21;

    private static final int MAGIC = 0x4C53_574C;
    private static final int VERSION = 1;
    private static final int CHECKSUM_OFFSET = 4;
    private static final int CHECKED_BYTES_OFFSET = 8;
    private static final int VERSION_OFFSET = 12;
    private static final byte ENTRY = 1;
    private static final byte STATE = 2;
    private static final byte REMOVAL = 3;
    private static final Codec<GroupState> STATE_CODEC = Codec.of(GroupState.class);
    private static final Codec<Membership> MEMBERSHIP_CODEC = Codec.of(Membership.class);

    /** A frame with a valid checksum, at {@code offset} of its segment. */
    record Frame(int offset, int length, long sequence) {}

    /** Receives the records of a frame. */
    interface RecordVisitor {
        void visitEntry(int groupId, LogEntry entry, long location, int length);

        void visitState(int groupId, GroupState state);

        void visitRemoval(int groupId);
    }

    /** Reads the rest of an entry, from {@code offset} within it. */
    interface PayloadReader {
        byte[] readPayload(int offset) throws IOException;
    }

    private WalFormat() {}

    /** Returns a number that identifies a byte of the log and increases along it. */
    static long toLocation(int segmentId, int offset) {
        return (long) segmentId << Integer.SIZE | offset;
    }

    static int getSegmentId(long location) {
        return (int) (location >>> Integer.SIZE);
    }

    static int getOffset(long location) {
        return (int) location;
    }

    static void beginFrame(FrameBuffer frame, long sequence) {
        ByteWriter output = frame.output();
        output.writeInt(MAGIC);
        output.writeLong(0);
        output.writeByte(VERSION);
        output.writeLong(sequence);
    }

    static void finishFrame(FrameBuffer frame, long location) {
        frame.output().setInt(CHECKED_BYTES_OFFSET, frame.size());
        frame.output().setInt(CHECKSUM_OFFSET, computeChecksum(frame.listParts(CHECKED_BYTES_OFFSET), location));
    }

    /** Appends an entry record to the frame at {@code frameLocation}, and returns the entry's offset in the frame. */
    static int writeEntry(FrameBuffer frame, long frameLocation, int groupId, LogEntry entry) {
        ByteWriter output = frame.output();
        writeRecordHeader(output, ENTRY, groupId);
        int frameOffset = frame.size();
        long location = frameLocation + frameOffset;
        int offset = output.size();
        output.writeLong(0);
        output.writeVarLong(entry.term());
        output.writeVarLong(entry.index());
        output.writeBoolean(entry.membership() != null);
        if (entry.membership() != null) {
            MEMBERSHIP_CODEC.write(output, entry.membership());
        }
        int headerLength = output.size() - offset;
        output.setInt(offset, headerLength + entry.payload().length);
        int checksum;
        if (entry.payload().length < LargeArrays.MIN_BYTES) {
            output.writeBytes(entry.payload());
            checksum = computeChecksum(output.array(), offset, output.size() - offset, location);
        } else {
            frame.appendReference(entry.payload());
            checksum = computeEntryChecksum(output.array(), offset, headerLength, entry.payload(), location);
        }
        output.setInt(offset + CHECKSUM_OFFSET, checksum);
        return frameOffset;
    }

    static void writeState(ByteWriter output, int groupId, GroupState state) {
        writeRecordHeader(output, STATE, groupId);
        STATE_CODEC.write(output, state);
    }

    static void writeRemoval(ByteWriter output, int groupId) {
        writeRecordHeader(output, REMOVAL, groupId);
    }

    /** Returns the frame at {@code offset}, or null if no valid one starts there. */
    static @Nullable Frame findFrame(byte[] segment, int segmentId, int offset) throws IOException {
        if (segment.length - offset < FRAME_HEADER_BYTES || segment[offset] == 0) {
            return null;
        }
        ByteReader input = new ByteReader(segment, offset, FRAME_HEADER_BYTES);
        int magic = input.readInt();
        int checksum = input.readInt();
        int length = input.readInt();
        if (magic != MAGIC
                || length < FRAME_HEADER_BYTES
                || length > segment.length - offset
                || checksum != computeChecksum(segment, offset, length, toLocation(segmentId, offset))) {
            return null;
        }
        if (input.readByte() != VERSION) {
            throw new IOException("log segment %d has format version %d, but this release reads version %d"
                    .formatted(segmentId, segment[offset + VERSION_OFFSET], VERSION));
        }
        return new Frame(offset, length, input.readLong());
    }

    static void readRecords(byte[] segment, int segmentId, Frame frame, RecordVisitor visitor) throws IOException {
        ByteReader input =
                new ByteReader(segment, frame.offset() + FRAME_HEADER_BYTES, frame.length() - FRAME_HEADER_BYTES);
        while (input.hasRemaining()) {
            byte type = input.readByte();
            int groupId = Math.toIntExact(input.readSignedVarLong());
            switch (type) {
                case ENTRY -> {
                    int offset = input.position();
                    int length = input.readInt();
                    input.skip(length - Integer.BYTES);
                    long location = toLocation(segmentId, offset);
                    visitor.visitEntry(groupId, readEntry(segment, offset, length, location), location, length);
                }
                case STATE -> visitor.visitState(groupId, STATE_CODEC.read(input));
                case REMOVAL -> visitor.visitRemoval(groupId);
                default -> throw new IOException("unknown record type " + type + " in log segment " + segmentId);
            }
        }
    }

    static LogEntry readEntry(byte[] bytes, int offset, int length, long location) throws IOException {
        ByteReader input = new ByteReader(bytes, offset, length);
        return readEntry(input, length, location, _ -> input.readBytes(input.remaining()));
    }

    /** Reads an entry of {@code length} bytes, of which {@code input} holds at least what precedes the payload. */
    static LogEntry readEntry(ByteReader input, int length, long location, PayloadReader payloads) throws IOException {
        int offset = input.position();
        int storedLength = input.readInt();
        int checksum = input.readInt();
        try {
            long term = input.readVarLong();
            long index = input.readVarLong();
            Membership membership = input.readBoolean() ? MEMBERSHIP_CODEC.read(input) : null;
            int headerLength = input.position() - offset;
            byte[] payload = payloads.readPayload(headerLength);
            if (storedLength == length
                    && checksum == computeEntryChecksum(input.array(), offset, headerLength, payload, location)) {
                return new LogEntry(term, index, payload, membership);
            }
        } catch (RuntimeException e) {
            throw new CorruptLogException(getSegmentId(location), getOffset(location), e);
        }
        throw new CorruptLogException(getSegmentId(location), getOffset(location));
    }

    private static void writeRecordHeader(ByteWriter output, byte type, int groupId) {
        output.writeByte(type);
        output.writeSignedVarLong(groupId);
    }

    private static int computeChecksum(byte[] bytes, int offset, int length, long location) {
        return Checksums.computeCrc32c(bytes, offset + CHECKED_BYTES_OFFSET, length - CHECKED_BYTES_OFFSET)
                ^ Long.hashCode(location);
    }

    private static int computeChecksum(List<ByteBuffer> parts, long location) {
        CRC32C checksum = new CRC32C();
        parts.forEach(checksum::update);
        return (int) checksum.getValue() ^ Long.hashCode(location);
    }

    private static int computeEntryChecksum(byte[] header, int offset, int length, byte[] payload, long location) {
        return computeChecksum(
                List.of(
                        ByteBuffer.wrap(header, offset + CHECKED_BYTES_OFFSET, length - CHECKED_BYTES_OFFSET),
                        ByteBuffer.wrap(payload)),
                location);
    }
}
