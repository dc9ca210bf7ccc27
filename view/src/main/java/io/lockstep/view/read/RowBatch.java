package io.lockstep.view.read;

import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.storage.KeyCodec;
import io.lockstep.storage.RowCodec;
import io.lockstep.view.read.ReadProgram.Field;
import io.lockstep.view.read.ReadProgram.Probe;
import io.lockstep.view.table.BlockAccess;
import io.lockstep.view.table.IndexTables;
import io.lockstep.view.table.LookupBatch;
import io.lockstep.view.table.RowCursor;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A few spine rows and their lookup rows, as offsets into the buffer of a {@link BlockAccess}. */
final class RowBatch {
    static final int CAPACITY = 32;

    /** A batch of very wide spine rows ends early. */
    private static final int MAX_SPINE_BYTES = 256 << 10;

    private static final int NULL_KEY = -1;

    /** The keys of one {@link Probe}, and the index of each row's key among them. */
    private record ProbeKeys(LookupBatch lookups, int[] keyIndexes) {}

    private final BlockAccess access;
    private final int[] keyStarts = new int[CAPACITY];
    private final int[] rowEnds = new int[CAPACITY];
    private final long[] weights = new long[CAPACITY];
    private ProbeKeys[] probeKeys = {};

    /** Indexed by {@code source * CAPACITY + row}. */
    private int[] rowOffsets = {};

    private int size;

    RowBatch(BlockAccess access) {
        this.access = access;
    }

    void reset(ReadProgram program) {
        size = 0;
        if (rowOffsets.length < program.sourceCount * CAPACITY) {
            rowOffsets = new int[program.sourceCount * CAPACITY];
            probeKeys = new ProbeKeys[program.sourceCount - 1];
            Arrays.setAll(probeKeys, _ -> new ProbeKeys(new LookupBatch(access, CAPACITY), new int[CAPACITY]));
        }
    }

    int size() {
        return size;
    }

    boolean isOversized() {
        return size > 0 && rowEnds[size - 1] > MAX_SPINE_BYTES;
    }

    /** Returns the multiplicity of a row, which is zero if an inner join has no match. */
    long getWeight(int row) {
        return weights[row];
    }

    int getFieldOffset(Field field, int row) {
        return RowCodec.skipFields(access.getBytes(), rowOffsets[field.source() * CAPACITY + row], field.index());
    }

    @Nullable
    Object readValue(Field field, int row) {
        return RowCodec.readValue(access.getBytes(), getFieldOffset(field, row));
    }

    byte[] copyIndexKey(int row) {
        return Arrays.copyOfRange(access.getBytes(), keyStarts[row], rowOffsets[row]);
    }

    /** Returns the index key followed by the spine row, which is unique. */
    byte[] copyEntryKey(int row) {
        return Arrays.copyOfRange(access.getBytes(), keyStarts[row], rowEnds[row]);
    }

    void add(RowCursor cursor, long weight) {
        keyStarts[size] = cursor.getKeyStart();
        rowOffsets[size] = cursor.getRowStart();
        rowEnds[size] = cursor.getRowEnd();
        weights[size++] = weight;
    }

    /** Waits for memory twice per stage, whatever the number of rows and tables: for the slots, then for the buckets. */
    void joinLookups(ReadProgram program, IndexTables tables, long cut) {
        int nullRowOffset = access.appendBytes(program.nullRow);
        for (Probe[] stage : program.stages) {
            for (int i = 0; i < stage.length; i++) {
                probeKeys[i].lookups().reset(stage[i].memberCount(), nullRowOffset);
                addKeys(stage[i].keyFields(), probeKeys[i]);
            }
            for (int i = 0; i < stage.length; i++) {
                probeKeys[i].lookups().loadSlots(tables.getLookup(stage[i].lookupIndex()));
            }
            for (int i = 0; i < stage.length; i++) {
                probeKeys[i].lookups().prefetchBuckets();
            }
            for (int i = 0; i < stage.length; i++) {
                probeKeys[i].lookups().findRows(tables.getLookup(stage[i].lookupIndex()), cut);
                for (ReadProgram.Join join : stage[i].joins()) {
                    assignRows(join, probeKeys[i], nullRowOffset);
                }
            }
        }
    }

    private void addKeys(Field[] keyFields, ProbeKeys keys) {
        for (int row = 0; row < size; row++) {
            long packedKey = keyFields.length == 1 ? packInteger(getFieldOffset(keyFields[0], row)) : 0;
            keys.keyIndexes()[row] = packedKey != 0
                    ? keys.lookups().addPackedKey(packedKey)
                    : addLongKey(keyFields, row, keys.lookups());
        }
    }

    private long packInteger(int offset) {
        byte[] bytes = access.getBytes();
        return RowCodec.isLong(bytes, offset) ? KeyCodec.packLong(RowCodec.readLong(bytes, offset)) : 0;
    }

    private int addLongKey(Field[] keyFields, int row, LookupBatch lookups) {
        ByteWriter key = lookups.getKeyWriter();
        int keyStart = key.size();
        for (Field field : keyFields) {
            Object value = readValue(field, row);
            if (value == null) {
                key.setSize(keyStart);
                return NULL_KEY;
            }
            KeyCodec.writeValue(key, value);
        }
        return lookups.addWrittenKey();
    }

    private void assignRows(ReadProgram.Join join, ProbeKeys keys, int nullRowOffset) {
        int base = join.source() * CAPACITY;
        for (int row = 0; row < size; row++) {
            int keyIndex = keys.keyIndexes()[row];
            int offset = keyIndex == NULL_KEY ? nullRowOffset : keys.lookups().getRowOffset(keyIndex, join.member());
            rowOffsets[base + row] = offset;
            if (join.isInner() && offset == nullRowOffset) {
                weights[row] = 0;
            }
        }
    }
}
