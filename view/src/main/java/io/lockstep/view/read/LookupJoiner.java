package io.lockstep.view.read;

import static io.lockstep.view.read.RowBatch.ALL_ROWS;
import static io.lockstep.view.read.RowBatch.CAPACITY;
import static java.util.Objects.requireNonNull;

import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.view.memory.Prefetcher;
import io.lockstep.view.read.ReadProgram.Field;
import io.lockstep.view.read.ReadProgram.Probe;
import io.lockstep.view.table.BlockAccess;
import io.lockstep.view.table.IndexTables;
import io.lockstep.view.table.LookupBatch;
import io.lockstep.view.table.LookupTable;
import io.lockstep.view.table.OverflowTable;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Joins the rows of a {@link RowBatch} to their lookups, and gets either the packed rows or the values of a {@link LookupEncoding}. */
final class LookupJoiner {
    /** Encoding the columns of one join key separately pays from this many rows. */
    private static final int MIN_ENCODED_ROWS = 3;

    /** Wider lookup rows are not worth caching, and are encoded only as far as the page goes. */
    private static final int MAX_ENCODED_ROW_BYTES = 512;

    private final BlockAccess access;
    private final RowBatch batch;
    private final Prefetcher prefetcher = new Prefetcher();
    private final DataRowBatch encodedValues = new DataRowBatch();
    private final ByteWriter encodedValue = new ByteWriter();

    /** The offset of each field of a join key, by row. */
    private int[][] keyOffsets = {};

    /** Indexed by {@link Probe#lookupIndex}. */
    private LookupBatch[] lookups = {};

    /** Whether a probe has the values of its {@link LookupEncoding} instead of rows. */
    private boolean[] isEncoded = {};

    private int joinedBytes;
    private boolean hasAllValues;

    LookupJoiner(BlockAccess access, RowBatch batch) {
        this.access = access;
        this.batch = batch;
    }

    /** Returns true if every row has got an encoded value from every probe. */
    boolean tryJoinEncodedValues(ReadProgram program, Probe[][] stages, IndexTables tables, long cut) {
        hasAllValues = true;
        return tryRunProbes(program, stages, tables, cut, access.appendBytes(program.nullRow), true) && hasAllValues;
    }

    /**
     * Waits for memory one to three times per stage, whatever the number of rows and tables.
     * Returns false if the read has missed, or the rows are too large to hold together or exceed the memory limit.
     */
    boolean tryJoinLookups(ReadProgram program, IndexTables tables, long cut, boolean usesCachedValues) {
        int nullRowOffset = access.appendBytes(program.nullRow);
        boolean mayOverflow = tables.getOverflow().mayHaveRows();
        if (mayOverflow && !tryLoadOverflowRows(program, tables, 0)) {
            return false;
        }
        boolean isJoined = tryRunProbes(
                program,
                program.stages,
                tables,
                cut,
                nullRowOffset,
                usesCachedValues && batch.size() >= MIN_ENCODED_ROWS);
        joinedBytes = access.getSize();
        return isJoined && access.fitsMemoryLimit(0);
    }

    /** Sets the range of {@code fragment} for each of the first {@code count} {@code rows}. Returns false if its probe has rows instead of encoded values. */
    boolean tryLocateFragment(
            ReadProgram program, ReadProgram.Fragment fragment, int[] rows, int count, int[] starts, int[] ends) {
        if (!isEncoded[fragment.lookupIndex()]) {
            return false;
        }
        lookups[fragment.lookupIndex()].locateValues(rows, count, starts, ends);
        int columnCount =
                requireNonNull(program.lookupEncodings[fragment.lookupIndex()]).getColumnCount();
        DataRowBatch.selectColumns(access.getBytes(), fragment, columnCount, count, starts, ends);
        return true;
    }

    /** Removes what was appended to the buffer after {@link #tryJoinLookups}. */
    void releaseComputedFields() {
        access.setSize(joinedBytes);
    }

    private boolean tryRunProbes(
            ReadProgram program,
            Probe[][] stages,
            IndexTables tables,
            long cut,
            int nullRowOffset,
            boolean prefersValues) {
        if (lookups.length < program.sourceCount - 1) {
            lookups = new LookupBatch[program.sourceCount - 1];
            isEncoded = new boolean[lookups.length];
            Arrays.setAll(lookups, _ -> new LookupBatch(access, CAPACITY));
        }
        for (Probe[] stage : stages) {
            for (Probe probe : stage) {
                startProbe(
                        probe,
                        tables.getLookup(probe.lookupIndex()),
                        prefersValues ? program.lookupEncodings[probe.lookupIndex()] : null);
            }
            for (Probe probe : stage) {
                lookups[probe.lookupIndex()].addAddresses(prefetcher);
            }
            prefetcher.loadAll();
            for (Probe probe : stage) {
                if (!tryFinishProbe(program, probe, tables, cut, nullRowOffset)) {
                    return false;
                }
            }
        }
        return true;
    }

    private void startProbe(Probe probe, LookupTable table, @Nullable LookupEncoding encoding) {
        Field[] keyFields = probe.keyFields();
        if (keyOffsets.length < keyFields.length) {
            keyOffsets = new int[keyFields.length][CAPACITY];
        }
        int keyRowCount = probe.hasSingleKey() ? Math.min(batch.size(), 1) : batch.size();
        for (int i = 0; i < keyFields.length; i++) {
            batch.locateFields(keyFields[i], ALL_ROWS, keyRowCount, keyOffsets[i]);
        }
        LookupBatch keys = lookups[probe.lookupIndex()];
        keys.setKeys(keyOffsets, keyFields.length, keyRowCount);
        if (keyRowCount < batch.size()) {
            keys.repeatFirstKey(batch.size());
        }

        isEncoded[probe.lookupIndex()] = encoding != null;
        // A single key is usually the page's own, whose bucket is already fetched and changes as often as it is read.
        if (encoding == null || keys.getKeyCount() < 2 || !keys.tryLocateSlots(table, encoding.getFormat(), encoding)) {
            keys.locateBuckets(table);
        }
    }

    private boolean tryFinishProbe(ReadProgram program, Probe probe, IndexTables tables, long cut, int nullRowOffset) {
        LookupTable table = tables.getLookup(probe.lookupIndex());
        LookupBatch keys = lookups[probe.lookupIndex()];
        boolean mayOverflow = tables.getLookupOverflow(probe.lookupIndex()).mayHaveRows();
        keys.readSlots(table, cut, prefetcher);
        if (!keys.tryFindRows(table, cut, nullRowOffset)) {
            return false;
        }
        if (!isEncoded[probe.lookupIndex()]) {
            for (ReadProgram.Join join : probe.joins()) {
                assignRows(join, keys, nullRowOffset);
                if (mayOverflow && !tryLoadOverflowRows(program, tables, join.source())) {
                    return false;
                }
            }
            return true;
        }
        if ((long) keys.getFoundBytes() * Math.max(1, program.maxFieldCopies)
                        > (long) MAX_ENCODED_ROW_BYTES * keys.getKeyCount()
                || (mayOverflow && hasOverflowRow(program, probe, keys))) {
            isEncoded[probe.lookupIndex()] = false;
            hasAllValues = false;
            keys.markAllUnresolved();
            keys.locateBuckets(table);
            return tryFinishProbe(program, probe, tables, cut, nullRowOffset);
        }
        if (keys.getUnresolvedCount() > 0) {
            requireNonNull(program.lookupEncodings[probe.lookupIndex()])
                    .encodeValues(keys, nullRowOffset, cut, access, encodedValues, encodedValue);
        }
        if (keys.hasEmptyValue()) {
            hasAllValues = false;
            for (int row = 0; row < batch.size(); row++) {
                batch.weights[row] = keys.isValueEmpty(row) ? 0 : batch.weights[row];
            }
        }
        return true;
    }

    private boolean hasOverflowRow(ReadProgram program, Probe probe, LookupBatch keys) {
        for (ReadProgram.Join join : probe.joins()) {
            for (int i = 0; i < keys.getUnresolvedCount() && program.fieldCountsBySource[join.source()] > 0; i++) {
                if (OverflowTable.isReference(access.getBytes(), keys.getUnresolvedRowOffset(i, join.member()))) {
                    return true;
                }
            }
        }
        return false;
    }

    /** Replaces the references among the rows of {@code source} by the fields that {@code program} reads. */
    private boolean tryLoadOverflowRows(ReadProgram program, IndexTables tables, int source) {
        int fieldCount = program.fieldCountsBySource[source];
        for (int i = source * CAPACITY; fieldCount > 0 && i < source * CAPACITY + batch.size(); i++) {
            int referenceOffset = batch.rowOffsets[i];
            if (OverflowTable.isReference(access.getBytes(), referenceOffset)) {
                batch.rowOffsets[i] = access.getSize();
                if (!access.tryAppendOverflowRow(
                        source == 0 ? tables.getOverflow() : tables.getLookupOverflow(source - 1),
                        referenceOffset,
                        fieldCount)) {
                    return false;
                }
            }
        }
        return true;
    }

    private void assignRows(ReadProgram.Join join, LookupBatch keys, int nullRowOffset) {
        int base = join.source() * CAPACITY;
        if (keys.copyRowOffsets(join.member(), batch.rowOffsets, base) == nullRowOffset && join.isInner()) {
            for (int row = 0; row < batch.size(); row++) {
                if (batch.rowOffsets[base + row] == nullRowOffset) {
                    batch.weights[row] = 0;
                }
            }
        }
    }
}
