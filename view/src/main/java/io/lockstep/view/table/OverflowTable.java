package io.lockstep.view.table;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import com.google.common.primitives.Bytes;
import io.lockstep.protocol.stream.ChangeReader;
import io.lockstep.runtime.codec.ByteReader;
import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.storage.RowCodec;
import io.lockstep.view.memory.EpochReclaimer;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.Map;
import java.util.PrimitiveIterator;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Stores the wide rows of a replica in small immutable blocks. A chunk or bucket holds only a <em>reference</em>:
 * {@link RowCodec#RESERVED_TAG} and the SHA-256 of the row. So no block, separator or continuation key grows with the
 * width of rows, and all replicas sort references alike. See journal/design/view-memory-bounds.md.
 */
public final class OverflowTable extends VersionedTable {
    /** Part of the stored format. */
    static final int MAX_INLINE_ROW_BYTES = 8 << 10;
    /** Part of the stored format. With its header, such a block fills a region of the arena. */
    static final int BLOCK_BYTES = (16 << 10) - 8;

    private static final int DIGEST_BYTES = 32;
    private static final int HEAP_BYTES_PER_ROW = 180;
    /** Removing a block takes about as long as copying this much. */
    private static final int REMOVAL_COST_BYTES = 256;

    /** Once {@code referenceCount} is zero, only the cuts in {@code [firstCut, lastCut)} can contain the row. */
    record Row(HashCode digest, int length, int[] blockIds, long referenceCount, long firstCut, long lastCut) {}

    private final Map<HashCode, Row> rowsByDigest = new ConcurrentHashMap<>();
    private @Nullable Row[] rowsByFirstBlockId = {};
    private volatile boolean mayHaveRows;

    OverflowTable(EpochReclaimer reclaimer, WriteQuota quota, TableManifest manifest) {
        super(reclaimer, BlockKind.OVERFLOW, quota, manifest);
        PrimitiveIterator.OfLong diskIds = Arrays.stream(manifest.diskIds()).iterator();
        for (ByteReader input = new ByteReader(manifest.separators()); input.hasRemaining(); ) {
            HashCode digest = HashCode.fromBytes(input.readLengthPrefixed());
            int length = input.readVarInt();
            int[] blockIds = new int[Math.ceilDiv(length, BLOCK_BYTES)];
            Arrays.setAll(blockIds, _ -> blocks.addEvicted(diskIds.nextLong()));
            storeRow(new Row(digest, length, blockIds, input.readVarLong(), 0, input.readVarLong()));
        }
    }

    /** Returns whether the stored row at {@code offset}, which has at least one field, is a reference. */
    public static boolean isReference(byte[] bytes, int offset) {
        return bytes[offset] == RowCodec.RESERVED_TAG;
    }

    /** Returns false only if no published cut has a reference. Thread-safe. */
    public boolean mayHaveRows() {
        return mayHaveRows;
    }

    @Override
    public long getMetadataBytes() {
        return super.getMetadataBytes() + HEAP_BYTES_PER_ROW * entryCount;
    }

    @Override
    public Function<long[], TableManifest> captureManifest() {
        @Nullable Row[] rows = rowsByFirstBlockId.clone();
        long capturedCount = entryCount;
        return diskIds -> {
            LongArrayList orderedDiskIds = new LongArrayList(diskIds.length);
            ByteWriter output = new ByteWriter();
            for (Row row : rows) {
                if (row != null) {
                    Arrays.stream(row.blockIds()).forEach(id -> orderedDiskIds.add(diskIds[id]));
                    output.writeLengthPrefixed(row.digest().asBytes());
                    output.writeVarInt(row.length());
                    output.writeVarLong(row.referenceCount());
                    output.writeVarLong(row.lastCut());
                }
            }
            return new TableManifest(capturedCount, orderedDiskIds.toLongArray(), output.toByteArray());
        };
    }

    /** Returns the row of the reference at {@code offset}. Thread-safe. */
    Row getRow(byte[] bytes, int offset) {
        HashCode digest = HashCode.fromBytes(Arrays.copyOfRange(bytes, offset + 1, offset + 1 + DIGEST_BYTES));
        return requireNonNull(rowsByDigest.get(digest), () -> "overflow row " + digest + " is missing");
    }

    /** Adds the weight of {@code change} to the reference count of its row, and returns the reference. */
    byte[] addReferences(ChangeReader change, long cut) {
        HashCode digest = Hashing.sha256().hashBytes(change.payload(), change.valueOffset(), change.valueLength());
        Row row = rowsByDigest.get(digest);
        if (row == null) {
            row = new Row(digest, change.valueLength(), addBlocks(change), 0, cut, cut);
            entryCount++;
        }
        changeReferenceCount(row, change.weight(), cut);
        return Bytes.concat(new byte[] {RowCodec.RESERVED_TAG}, digest.asBytes());
    }

    /** Records that {@code cut} has replaced the reference at {@code offset}. */
    void removeReference(byte[] bytes, int offset, long cut) {
        changeReferenceCount(getRow(bytes, offset), -1, cut);
    }

    @Override
    boolean applyPendingChanges() {
        return true;
    }

    @Override
    boolean vacuumBlock(int id) {
        Row row = rowsByFirstBlockId[id];
        if (row == null || row.referenceCount() > 0) {
            return true;
        }
        if (row.lastCut() > retention.horizon()) {
            scheduleVacuum(id);
        } else if (retention.intersects(row.firstCut(), row.lastCut())) {
            scheduleVacuumAfterPins(id);
        } else if (quota.isExhausted()) {
            return false;
        } else {
            removeRow(row);
        }
        return true;
    }

    private int[] addBlocks(ChangeReader change) {
        blocks.recycleIds();
        int[] blockIds = new int[Math.ceilDiv(change.valueLength(), BLOCK_BYTES)];
        for (int i = 0, offset = 0; i < blockIds.length; i++, offset += BLOCK_BYTES) {
            int length = Math.min(BLOCK_BYTES, change.valueLength() - offset);
            blockIds[i] = blocks.add(change.payload(), change.valueOffset() + offset, length);
        }
        return blockIds;
    }

    private void changeReferenceCount(Row row, long difference, long cut) {
        long referenceCount = row.referenceCount() + difference;
        checkState(
                referenceCount >= 0, "overflow row %s has %s references at cut %s", row.digest(), referenceCount, cut);
        recordCut(cut);
        long lastCut = Math.max(row.lastCut(), cut);
        storeRow(new Row(row.digest(), row.length(), row.blockIds(), referenceCount, row.firstCut(), lastCut));
    }

    private void storeRow(Row row) {
        int id = row.blockIds()[0];
        if (id >= rowsByFirstBlockId.length) {
            rowsByFirstBlockId = Arrays.copyOf(rowsByFirstBlockId, id + id / 2 + 1);
        }
        rowsByFirstBlockId[id] = row;
        rowsByDigest.put(row.digest(), row);
        mayHaveRows = true;
        if (row.referenceCount() == 0) {
            scheduleVacuum(id);
        }
    }

    private void removeRow(Row row) {
        rowsByFirstBlockId[row.blockIds()[0]] = null;
        rowsByDigest.remove(row.digest());
        entryCount--;
        Arrays.stream(row.blockIds()).forEach(blocks::remove);
        quota.consume((long) REMOVAL_COST_BYTES * row.blockIds().length);
    }
}
