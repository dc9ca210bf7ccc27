package io.lockstep.view.table;

import static java.util.Objects.requireNonNull;

import io.lockstep.runtime.codec.ByteReader;
import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.storage.ByteKey;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Converts the blocks of release 0.3.0 to the {@link BlockFormat} when they are loaded. A restored replica retains no cut before
 * the last complete one of its checkpoint, so only a block's last cut and the one before it matter.
 *
 * <pre>
 * chunk          big-endian long last cut, int unused, entries
 * entry          varint lengths of the key, the row and the undo records, varint weight, key, row, undo records
 * undo record    varint cut, varint weight before that cut; oldest first
 *
 * bucket         big-endian long last cut, int offset of the undo records, current records, undo records from newest to oldest
 * record         varint key length, varint body length, key, body
 * current body   one optional row for each member
 * undo body      varint cut, varint member, the optional row before that cut
 * optional row   varint length plus 1, or 0 if absent; row
 * </pre>
 */
public final class LegacyBlockConverter {

    /** No block of narrow rows reaches this size, so a larger one need not be loaded. */
    private static final int MAX_PARSED_BLOCK_BYTES = 4 << 20;

    /** The rows of the members of one key, by member. */
    private record Members(Map<Integer, byte[]> previous, Map<Integer, byte[]> current) {}

    private final Map<ByteKey, Members> membersByKey = new LinkedHashMap<>();
    private final ByteWriter undoRecords = new ByteWriter();
    private final ByteWriter entries = new ByteWriter();
    private final ByteReader input;
    private final long lastCut;
    private int maxRowLength;

    private LegacyBlockConverter(byte[] block, boolean isBucket) {
        input = new ByteReader(block);
        lastCut = input.readLong();
        int undoStart = input.readInt();
        if (isBucket) {
            readBucket(block.length - undoStart);
        } else {
            readChunk();
        }
    }

    /** Returns whether a block has a row that belongs in the {@link OverflowTable}, which 0.3.0 did not have. Blocks. */
    public static boolean hasWideRow(List<TableManifest> manifests, BlockSource source) {
        for (int i = 0; i < manifests.size(); i++) {
            for (long diskId : manifests.get(i).diskIds()) {
                int length = source.getBlockLength(diskId);
                if (length > MAX_PARSED_BLOCK_BYTES
                        || (length > OverflowTable.MAX_INLINE_ROW_BYTES
                                && new LegacyBlockConverter(
                                                        requireNonNull(source.readBlock(diskId)),
                                                        i >= IndexTables.FIRST_LOOKUP_INDEX)
                                                .maxRowLength
                                        > OverflowTable.MAX_INLINE_ROW_BYTES)) {
                    return true;
                }
            }
        }
        return false;
    }

    /** Converts a bucket of {@code memberCount} lookups, or a chunk if that is 0. */
    static byte[] convertBlock(byte[] block, int memberCount) {
        var parsed = new LegacyBlockConverter(block, memberCount > 0);
        parsed.membersByKey.forEach((key, members) -> {
            byte[] previous = joinMembers(members.previous, memberCount);
            byte[] current = joinMembers(members.current, memberCount);
            parsed.addVersions(
                    key.bytes(),
                    previous,
                    members.previous.isEmpty() ? 0 : 1,
                    current,
                    members.current.isEmpty() ? 0 : 1);
        });
        var output = new ByteWriter();
        BlockFormat.startBlock(output, 0, 0, parsed.lastCut);
        output.writeBytes(parsed.undoRecords.toByteArray());
        int gapStart = output.size();
        output.writeBytes(parsed.entries.toByteArray());
        BlockFormat.finishBlock(output, gapStart, gapStart);
        return output.toByteArray();
    }

    private void readChunk() {
        while (input.hasRemaining()) {
            int keyLength = input.readVarInt();
            int rowLength = input.readVarInt();
            int undoLength = input.readVarInt();
            long weight = input.readVarLong();
            byte[] key = input.readBytes(keyLength);
            byte[] row = input.readBytes(rowLength);
            maxRowLength = Math.max(maxRowLength, rowLength);
            addVersions(key, row, readPreviousWeight(new ByteReader(input.readBytes(undoLength)), weight), row, weight);
        }
    }

    private long readPreviousWeight(ByteReader undo, long currentWeight) {
        while (undo.hasRemaining()) {
            long cut = undo.readVarLong();
            long weight = undo.readVarLong();
            if (cut == lastCut) {
                return weight;
            }
        }
        return currentWeight;
    }

    private void readBucket(int undoBytes) {
        while (input.hasRemaining()) {
            boolean isCurrent = input.remaining() > undoBytes;
            int keyLength = input.readVarInt();
            int bodyLength = input.readVarInt();
            Members members = membersByKey.computeIfAbsent(
                    new ByteKey(input.readBytes(keyLength)), _ -> new Members(new HashMap<>(), new HashMap<>()));
            var body = new ByteReader(input.readBytes(bodyLength));
            if (isCurrent) {
                for (int member = 0; body.hasRemaining(); member++) {
                    readOptionalRow(body, member, members.current);
                }
                members.previous.putAll(members.current);
            } else if (body.readVarLong() == lastCut) {
                readOptionalRow(body, body.readVarInt(), members.previous);
            }
        }
    }

    private void readOptionalRow(ByteReader body, int member, Map<Integer, byte[]> rows) {
        int length = body.readVarInt() - 1;
        maxRowLength = Math.max(maxRowLength, length);
        if (length < 0) {
            rows.remove(member);
        } else {
            rows.put(member, body.readBytes(length));
        }
    }

    private static byte[] joinMembers(Map<Integer, byte[]> rows, int memberCount) {
        var joined = new ByteWriter();
        for (int member = 0; member < memberCount; member++) {
            byte[] row = rows.get(member);
            joined.writeShort(row == null ? 0 : row.length + 1);
            joined.writeBytes(row == null ? new byte[0] : row);
        }
        return joined.toByteArray();
    }

    private void addVersions(byte[] key, byte[] previousRow, long previousWeight, byte[] row, long weight) {
        boolean hasChanged = previousWeight != weight || !Arrays.equals(previousRow, row);
        if (hasChanged && previousWeight > 0) {
            int start = undoRecords.size();
            writeEntry(undoRecords, key, previousRow, previousWeight, 0);
            BlockFormat.writeUndoTrailer(undoRecords, start, lastCut);
        }
        if (weight > 0) {
            writeEntry(entries, key, row, weight, hasChanged ? lastCut : 0);
        }
    }

    private static void writeEntry(ByteWriter output, byte[] key, byte[] row, long weight, long firstCut) {
        EntryCursor.writeHeader(output, key.length, row.length, weight, firstCut);
        output.writeBytes(key);
        output.writeBytes(row);
        EntryCursor.writeFirstCut(output, firstCut);
    }
}
