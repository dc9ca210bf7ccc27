package io.lockstep.replication.wal;

import static com.google.common.base.Preconditions.checkArgument;

import io.lockstep.replication.EntryView;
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

    /** Covers a record without its payload, unless it has a membership. */
    private static final int TYPICAL_RECORD_HEADER_BYTES = 40;

    private static final byte ENTRY = 1;
    private static final byte STATE = 2;
    private static final byte REMOVAL = 3;
    private static final Codec<GroupState> STATE_CODEC = Codec.of(GroupState.class);
    private static final Codec<Membership> MEMBERSHIP_CODEC = Codec.of(Membership.class);

    /** A frame with a valid checksum, at {@code offset} of its segment. */
    record Frame(int offset, int length, long sequence) {}

    /** Receives the records of a frame. */
    interface RecordVisitor {
        /** {@code header} has no payload. */
        void visitEntry(int groupId, EntryView header, long location, int length);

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

    static void beginFrame(LogTail tail, long sequence) {
        ByteWriter output = tail.reserve(FRAME_HEADER_BYTES);
        output.writeInt(MAGIC);
        output.writeLong(0);
        output.writeByte(VERSION);
        output.writeLong(sequence);
    }

    /** Completes the header, with which the first of {@code parts} starts. */
    static void finishFrame(List<ByteBuffer> parts, int length, long location) {
        ByteBuffer header = parts.getFirst();
        header.putInt(header.position() + CHECKED_BYTES_OFFSET, length);
        header.putInt(header.position() + CHECKSUM_OFFSET, computeChecksum(parts, location));
    }

    /** Appends an entry record, and returns the location of the entry. */
    static long writeEntry(LogTail tail, int groupId, EntryView entry) {
        boolean isLarge = entry.length() >= LargeArrays.MIN_BYTES;
        checkArgument(
                !isLarge || entry.length() == entry.array().length,
                "a payload of %s bytes must be a whole array",
                entry.length());
        ByteWriter output = beginRecord(tail, ENTRY, groupId, isLarge ? 0 : entry.length());
        long location = tail.endLocation();
        int offset = output.size();
        output.writeLong(0);
        output.writeVarLong(entry.term());
        output.writeVarLong(entry.index());
        Membership membership = entry.membership();
        output.writeBoolean(membership != null);
        if (membership != null) {
            MEMBERSHIP_CODEC.write(output, membership);
        }
        int headerLength = output.size() - offset;
        output.setInt(offset, headerLength + entry.length());
        int checksum;
        if (isLarge) {
            tail.appendLargePayload(entry.array());
            checksum = computeEntryChecksum(output.array(), offset, headerLength, entry.array(), location);
        } else {
            output.writeBytes(entry.array(), entry.offset(), entry.length());
            checksum = computeChecksum(output.array(), offset, output.size() - offset, location);
        }
        output.setInt(offset + CHECKSUM_OFFSET, checksum);
        return location;
    }

    static void writeState(LogTail tail, int groupId, GroupState state) {
        STATE_CODEC.write(beginRecord(tail, STATE, groupId, 0), state);
    }

    static void writeRemoval(LogTail tail, int groupId) {
        beginRecord(tail, REMOVAL, groupId, 0);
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
        EntryView entry = new EntryView();
        while (input.hasRemaining()) {
            byte type = input.readByte();
            int groupId = Math.toIntExact(input.readSignedVarLong());
            switch (type) {
                case ENTRY -> {
                    int offset = input.position();
                    int length = input.readInt();
                    input.skip(length - Integer.BYTES);
                    readEntryHeader(segment, offset, entry);
                    visitor.visitEntry(groupId, entry, toLocation(segmentId, offset), length);
                }
                case STATE -> visitor.visitState(groupId, STATE_CODEC.read(input));
                case REMOVAL -> visitor.visitRemoval(groupId);
                default -> throw new IOException("unknown record type " + type + " in log segment " + segmentId);
            }
        }
    }

    /** Points {@code target} at the entry of {@code length} bytes at {@code location}, which {@code tail} holds. */
    static void viewEntry(LogTail tail, long location, int length, EntryView target) {
        byte[] page = tail.getArray(location);
        int offset = tail.getOffset(location);
        int headerLength = readEntryHeader(page, offset, target);
        int payloadLength = length - headerLength;
        if (payloadLength < LargeArrays.MIN_BYTES) {
            target.setPayload(page, offset + headerLength, payloadLength);
        } else {
            target.setPayload(tail.getArray(location + headerLength), 0, payloadLength);
        }
    }

    /** Verifies an entry of {@code length} bytes, of which {@code prefix} holds at least what precedes the payload. */
    static LogEntry readEntry(byte[] prefix, int length, long location, PayloadReader payloads) throws IOException {
        ByteReader input = new ByteReader(prefix);
        int storedLength = input.readInt();
        int checksum = input.readInt();
        try {
            EntryView header = new EntryView();
            int headerLength = readEntryHeader(prefix, 0, header);
            byte[] payload = payloads.readPayload(headerLength);
            if (storedLength == length
                    && checksum == computeEntryChecksum(prefix, 0, headerLength, payload, location)) {
                return new LogEntry(header.term(), header.index(), payload, header.membership());
            }
        } catch (RuntimeException e) {
            throw new CorruptLogException(getSegmentId(location), getOffset(location), e);
        }
        throw new CorruptLogException(getSegmentId(location), getOffset(location));
    }

    /** Reads what precedes the payload of the entry at {@code offset} into {@code target}, and returns its length. */
    private static int readEntryHeader(byte[] bytes, int offset, EntryView target) {
        ByteReader input = new ByteReader(bytes, offset, bytes.length - offset);
        input.skip(CHECKED_BYTES_OFFSET);
        long term = input.readVarLong();
        long index = input.readVarLong();
        if (!input.readBoolean()) {
            target.setHeader(term, index, null);
            return input.position() - offset;
        }
        // Passing input to the codec would make the JIT allocate it for every entry.
        ByteReader rest = new ByteReader(bytes, input.position(), input.remaining());
        target.setHeader(term, index, MEMBERSHIP_CODEC.read(rest));
        return rest.position() - offset;
    }

    private static ByteWriter beginRecord(LogTail tail, byte type, int groupId, int payloadBytes) {
        ByteWriter output = tail.reserve(TYPICAL_RECORD_HEADER_BYTES + payloadBytes);
        output.writeByte(type);
        output.writeSignedVarLong(groupId);
        return output;
    }

    private static int computeChecksum(byte[] bytes, int offset, int length, long location) {
        return Checksums.computeCrc32c(bytes, offset + CHECKED_BYTES_OFFSET, length - CHECKED_BYTES_OFFSET)
                ^ Long.hashCode(location);
    }

    private static int computeChecksum(List<ByteBuffer> parts, long location) {
        CRC32C checksum = new CRC32C();
        int skippedBytes = CHECKED_BYTES_OFFSET;
        for (ByteBuffer part : parts) {
            checksum.update(part.duplicate().position(part.position() + skippedBytes));
            skippedBytes = 0;
        }
        return (int) checksum.getValue() ^ Long.hashCode(location);
    }

    private static int computeEntryChecksum(byte[] header, int offset, int length, byte[] payload, long location) {
        return computeChecksum(List.of(ByteBuffer.wrap(header, offset, length), ByteBuffer.wrap(payload)), location);
    }
}
