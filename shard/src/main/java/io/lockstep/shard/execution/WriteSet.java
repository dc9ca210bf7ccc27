package io.lockstep.shard.execution;

import com.google.common.collect.Lists;
import io.lockstep.protocol.shard.EntryFormat;
import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.runtime.memory.LargeArrays;
import io.lockstep.shard.state.OverlayScan;
import io.lockstep.shard.state.RequestRecord;
import io.lockstep.shard.state.StorageKeys;
import io.lockstep.storage.ByteKey;
import io.lockstep.storage.StateReader.EntryVisitor;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The uncommitted changes of one transaction, which can be undone statement by statement. */
public final class WriteSet {
    public static final int MAX_BYTES = 64 << 20;

    private static final int CHANGE_OVERHEAD_BYTES = 32;

    /** What the objects for one change need beyond {@link #CHANGE_OVERHEAD_BYTES}. */
    private static final int CHANGE_HEAP_BYTES = 96;

    /**
     * The net change of one key. A null image means that the key is absent.
     *
     * @param undoIndex the position of the key's last write in the undo log
     * @param previous the change that undoing the last write restores
     * @param previousSizeBytes the size of the write set before that write
     */
    public record Change(
            ByteKey key,
            byte @Nullable [] before,
            byte @Nullable [] after,
            int undoIndex,
            @Nullable Change previous,
            int previousSizeBytes) {
        /** Returns whether the images differ. Only then does the log entry include this change. */
        public boolean isEffective() {
            return !Arrays.equals(before, after);
        }
    }

    /**
     * A part of a SQL statement that the next part continues. For undo, each part counts as a statement.
     *
     * @param undoStart the size of the undo log at the start of the first part
     */
    private record StatementPart(int statementIndex, int undoStart, RowWriter.DeferredActions deferredActions) {}

    private final NavigableMap<byte[], Change> changes = new TreeMap<>(Arrays::compareUnsigned);
    private final List<Change> undoLog = new ArrayList<>();
    /** The size of {@link #undoLog} at the start of each statement. */
    private final IntArrayList statementStarts = new IntArrayList();

    private @Nullable List<StatementPart> parts;
    private long sizeBytes;
    private long heapAllowanceBytes = Long.MAX_VALUE;

    public int statementCount() {
        return statementStarts.size();
    }

    public long sizeBytes() {
        return sizeBytes;
    }

    public long estimateHeapBytes() {
        return sizeBytes + (long) undoLog.size() * CHANGE_HEAP_BYTES;
    }

    /** Makes a write throw {@link WouldBlockException} once {@link #estimateHeapBytes} exceeds {@code byteCount}. */
    void setHeapAllowance(long byteCount) {
        heapAllowanceBytes = byteCount;
    }

    public boolean isEmpty() {
        return changes.isEmpty();
    }

    public Collection<Change> listChanges() {
        return changes.values();
    }

    /** Returns whether the next statement continues the last one. */
    public boolean hasOpenStatement() {
        return findPart(statementCount() - 1) != null;
    }

    /** Frees the parts of finished statements. Until the next request, their last part may be undone and run again. */
    void startRequest() {
        if (!hasOpenStatement()) {
            parts = null;
        }
    }

    void startStatement() {
        statementStarts.add(undoLog.size());
    }

    /** Ends a part of a SQL statement, and leaves {@code actions} to its last part. */
    void suspendStatement(RowWriter.DeferredActions actions) {
        if (parts == null) {
            parts = new ArrayList<>();
        }
        parts.add(new StatementPart(statementCount() - 1, getUndoStart(), actions));
    }

    /** Returns what the earlier parts of the running SQL statement have deferred. */
    List<RowWriter.DeferredActions> listDeferredActions() {
        if (parts == null) {
            return List.of();
        }
        int firstPart = parts.size();
        int statementIndex = statementCount() - 2;
        while (firstPart > 0 && parts.get(firstPart - 1).statementIndex() == statementIndex) {
            firstPart--;
            statementIndex--;
        }
        return Lists.transform(parts.subList(firstPart, parts.size()), StatementPart::deferredActions);
    }

    /** Returns whether any part of the running SQL statement has written {@code key}. */
    boolean isWrittenByStatement(ByteKey key) {
        Change change = changes.get(key.bytes());
        return change != null && change.undoIndex() >= getUndoStart();
    }

    private int getUndoStart() {
        StatementPart previous = findPart(statementCount() - 2);
        return previous != null ? previous.undoStart() : statementStarts.topInt();
    }

    /** Returns the newest part if it has {@code statementIndex}. */
    private @Nullable StatementPart findPart(int statementIndex) {
        return parts != null && !parts.isEmpty() && parts.getLast().statementIndex() == statementIndex
                ? parts.getLast()
                : null;
    }

    public void clear() {
        changes.clear();
        undoLog.clear();
        statementStarts.clear();
        parts = null;
        sizeBytes = 0;
    }

    public void rollbackTo(int keptStatementCount) {
        if (keptStatementCount >= statementStarts.size()) {
            return;
        }
        while (undoLog.size() > statementStarts.getInt(keptStatementCount)) {
            Change undo = undoLog.removeLast();
            sizeBytes = undo.previousSizeBytes();
            changes.compute(undo.key().bytes(), (_, _) -> undo.previous());
        }
        statementStarts.size(keptStatementCount);
        if (parts != null) {
            parts.removeIf(part -> part.statementIndex() >= keptStatementCount);
        }
    }

    /** Replaces {@code current}, which the transaction has just read under {@code key}, by {@code value}. */
    void put(ByteKey key, byte @Nullable [] current, byte @Nullable [] value) {
        int previousSizeBytes = Math.toIntExact(sizeBytes);
        Change change = new Change(key, current, value, undoLog.size(), null, previousSizeBytes);
        Change previous = changes.put(key.bytes(), change);
        if (previous != null) {
            change = new Change(key, previous.before(), value, undoLog.size(), previous, previousSizeBytes);
            changes.put(key.bytes(), change);
        }
        undoLog.add(change);
        sizeBytes += computeSizeBytes(key, current, value);
        SizeLimit.TRANSACTION.check(sizeBytes);
        if (estimateHeapBytes() > heapAllowanceBytes) {
            throw new WouldBlockException();
        }
    }

    /** Returns what one write counts against {@link #MAX_BYTES}. */
    static int computeSizeBytes(ByteKey key, byte @Nullable [] current, byte @Nullable [] value) {
        return CHANGE_OVERHEAD_BYTES + key.bytes().length + getLength(current) + getLength(value);
    }

    private static int getLength(byte @Nullable [] image) {
        return image == null ? 0 : image.length;
    }

    /** Returns {@code base} as modified by this transaction. */
    RowReader applyTo(RowReader base) {
        return new RowReader() {
            @Override
            public byte @Nullable [] get(ByteKey key) {
                Change change = changes.get(key.bytes());
                return change != null ? change.after() : base.get(key);
            }

            @Override
            public boolean contains(ByteKey key) {
                Change change = changes.get(key.bytes());
                return change != null ? change.after() != null : base.contains(key);
            }

            @Override
            public void scan(byte[] from, byte[] to, boolean reverse, EntryVisitor visitor) {
                OverlayScan.run(base::scan, changes, Change::after, from, to, reverse, visitor);
            }
        };
    }

    public byte[] encodeEntry(RequestRecord request) {
        byte[] requestRecord = request.encode();
        ByteWriter output = new ByteWriter(
                sizeBytes < LargeArrays.MIN_BYTES
                        ? (int) sizeBytes + requestRecord.length
                        : computeEntryBytes(requestRecord));
        EntryFormat.writeTransactionHeader(output, requestRecord);
        for (Change change : changes.values()) {
            byte[] key = change.key().bytes();
            if (change.isEffective()) {
                EntryFormat.writeChange(
                        output,
                        StorageKeys.getStorageId(key),
                        StorageKeys.isIndexEntry(key),
                        key,
                        StorageKeys.TABLE_PREFIX_BYTES,
                        change.before(),
                        change.after());
            }
        }
        return output.size() == output.array().length ? output.array() : output.toByteArray();
    }

    /** The exact size saves a copy of the entry. */
    private int computeEntryBytes(byte[] requestRecord) {
        int byteCount = EntryFormat.computeHeaderBytes(requestRecord);
        for (Change change : changes.values()) {
            byte[] key = change.key().bytes();
            if (change.isEffective()) {
                byteCount += EntryFormat.computeChangeBytes(
                        StorageKeys.getStorageId(key),
                        key.length - StorageKeys.TABLE_PREFIX_BYTES,
                        change.before(),
                        change.after());
            }
        }
        return byteCount;
    }
}
