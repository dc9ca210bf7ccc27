package io.lockstep.view.read;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.common.math.LongMath;
import io.lockstep.protocol.stream.ChangeFormat;
import io.lockstep.protocol.view.Page;
import io.lockstep.protocol.view.ReadRequest;
import io.lockstep.protocol.view.RowEncoding;
import io.lockstep.runtime.codec.ByteReader;
import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.runtime.work.WorkMeter;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.function.PortableContext;
import io.lockstep.storage.KeyCodec;
import io.lockstep.view.table.BlockAccess;
import io.lockstep.view.table.EncodedHead;
import io.lockstep.view.table.IndexTables;
import io.lockstep.view.table.RowCursor;
import io.lockstep.view.table.SortedTable;
import java.util.Arrays;
import java.util.Objects;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/** Produces one bounded page of a read. It owns the buffers of one reader, and runs inside that reader's epoch guard. */
final class PageScanner {
    /** One in this many pages is read again without cached values. It is prime, so that a periodic workload has all its queries sampled. */
    private static final int CACHE_CHECK_INTERVAL = 1021;

    private static final int MAX_PAGE_BYTES = 256 << 10;

    /** The audit reads on background threads, which can yield their core only between pages. */
    private static final int MAX_AUDIT_PAGE_ENTRIES = 256;

    /** Bounds that time if the rows are wide, also when they are filtered out or only hashed. */
    private static final int MAX_PAGE_WORK_BYTES = 2 << 20;

    /** A check doubles the output, for which a read has reserved no memory. */
    private static final int MAX_CHECKED_PAGE_BYTES = 64 << 10;

    private static final byte[] EMPTY = {};

    private final BlockAccess access;
    private final int maxPageEntries;
    private final RowCursor cursor;
    private final RowBatch batch;
    private final LookupJoiner joiner;
    private final RowEncoder rowEncoder;
    private final HeadReader headReader;
    private final EntryEvaluator entryEvaluator;
    private final @Nullable Page[] recentPages = new Page[RowBatch.CAPACITY];

    /** Set while a page reads a range whose stored rows are not the rows of the view. */
    private @Nullable EntrySource source;

    private int uncheckedPageCount;
    private boolean usesCachedValues;
    private long remainingOffset;
    private long remainingLimit;
    private int rowCount;
    private int entryCount;
    private int entryLimit;
    private int maxBatchSize;
    private int outputLimit;
    private @Nullable WorkMeter meter;
    private long unitLimit;
    private @Nullable UnguardedExecutor unguardedExecutor;

    /** Runs work that uses only the buffer, outside the epoch guard. */
    interface UnguardedExecutor {
        int execute(IntSupplier work);
    }

    PageScanner(BlockAccess access, int maxPageEntries) {
        this.access = access;
        this.maxPageEntries = maxPageEntries;
        cursor = new RowCursor(access);
        batch = new RowBatch(access);
        joiner = new LookupJoiner(access, batch);
        rowEncoder = new RowEncoder(access, batch, joiner);
        headReader = new HeadReader(access, cursor, batch, joiner);
        entryEvaluator = new EntryEvaluator(access, batch, joiner, rowEncoder);
    }

    /** Makes each page one batch, whose expressions {@code executor} evaluates, however long that takes. */
    void setUnguardedExecutor(UnguardedExecutor executor) {
        unguardedExecutor = executor;
        entryEvaluator.setUnguardedExecutor(executor);
    }

    /** Appends the first rows of {@code request} at {@code cut} to {@code output}, or throws the error of one of them. */
    Page scan(ReadProgram program, IndexTables tables, ReadRequest request, long cut, ByteWriter output) {
        int start = output.size();
        source = openSource(program, tables, request, cut);
        if (access.hasMissed()) {
            source = null;
            return getLastPage(cut, 0);
        }
        int headRowCount = request.limit() > 0 ? tryReadHead(program, tables, request, cut, output) : 0;
        usesCachedValues = true;
        Page page = headRowCount == HeadReader.DECLINED
                ? scanBlocks(program, tables, request, cut, output)
                : getLastPage(cut, headRowCount);
        source = null;
        // A metered program may call volatile functions, and a second scan of an unfinished result may reach a row that
        // fails.
        if (program.encoding instanceof RowEncoding.DataRows
                && !program.isMetered
                && page.next() == null
                && output.size() - start <= MAX_CHECKED_PAGE_BYTES
                && !access.hasMissed()
                && ++uncheckedPageCount == CACHE_CHECK_INTERVAL) {
            uncheckedPageCount = 0;
            checkState(
                    matchesBlocks(program, tables, request, cut, output, start),
                    "cached values differ from their blocks at cut %s",
                    cut);
        }
        return page;
    }

    /** Returns false if a read of the cached head of {@code key} differs from the rows of the blocks. */
    boolean isCachedHeadCorrect(
            ReadProgram program, IndexTables tables, EncodedHead.Format format, byte[] key, long cut) {
        int limit = headReader.findCachedLimit(program, tables, format, key, cut);
        var request = new ReadRequest(0, key, KeyCodec.prefixEnd(key), format.isReverse(), 0, limit, cut, true);
        var output = new ByteWriter();
        source = limit <= 0 ? null : openSource(program, tables, request, cut);
        return limit <= 0
                || tryReadHead(program, tables, request, cut, output) == HeadReader.DECLINED
                || matchesBlocks(program, tables, request, cut, output, 0);
    }

    /** Returns null if the stored rows of the range are the rows of the view. It overwrites the buffer. */
    private @Nullable EntrySource openSource(ReadProgram program, IndexTables tables, ReadRequest request, long cut) {
        if (tables.getLayout().storesViewRows()) {
            return null;
        }
        var copier = new RangeCopier(access, cursor, tables, request.isReverse(), cut);
        if (tables.getLayout().aggregation() != null) {
            return new GroupAggregator(
                    copier, entryEvaluator, requireNonNull(program.storedRowProgram), tables, request, cut);
        }
        var merger = new GroupMerger(copier, entryEvaluator, program.storedRowProgram, tables, request, cut);
        return merger.isFlat() ? null : merger;
    }

    /** A head has only the flat rows of its key. */
    private int tryReadHead(ReadProgram program, IndexTables tables, ReadRequest request, long cut, ByteWriter output) {
        return source != null || access.hasMissed()
                ? HeadReader.DECLINED
                : headReader.tryRead(program, tables, request, cut, output);
    }

    /** Returns whether the result in {@code output} from {@code start} equals the rows of the blocks, as far as one page reaches. */
    private boolean matchesBlocks(
            ReadProgram program, IndexTables tables, ReadRequest request, long cut, ByteWriter output, int start) {
        int end = output.size();
        usesCachedValues = false;
        source = openSource(program, tables, request, cut);
        boolean isComplete = scanBlocks(program, tables, request, cut, output).next() == null;
        int comparedEnd = isComplete ? end : Math.min(end, start + output.size() - end);
        boolean isEqual = access.hasMissed()
                || Arrays.equals(output.array(), start, comparedEnd, output.array(), end, output.size());
        output.setSize(end);
        return isEqual;
    }

    private Page scanBlocks(ReadProgram program, IndexTables tables, ReadRequest request, long cut, ByteWriter output) {
        access.clearRequiredMemory();
        remainingOffset = request.offset();
        remainingLimit = request.limit();
        rowEncoder.startRead(
                program,
                Objects.requireNonNullElse(request.context(), PortableContext.NONE)
                        .startExecution());
        rowCount = 0;
        entryCount = 0;
        maxBatchSize = RowBatch.CAPACITY;
        entryLimit = program.isAudit ? MAX_AUDIT_PAGE_ENTRIES : maxPageEntries;
        outputLimit = output.size() + MAX_PAGE_BYTES;
        meter = program.isMetered ? WorkMeter.getCurrent() : null;
        unitLimit = meter == null || unguardedExecutor != null
                ? Long.MAX_VALUE
                : meter.getTotalUnits() + WorkMeter.BUDGET_UNITS;
        ReadRequest next = scanRows(program, tables, request, cut, output);
        source = null;
        return next == null ? getLastPage(cut, rowCount) : new Page(cut, rowCount, EMPTY, next);
    }

    /** The reads of one cut have few distinct results, so they share them instead of allocating. */
    private Page getLastPage(long cut, int count) {
        int index = count % recentPages.length;
        Page page = recentPages[index];
        if (page == null || page.cut() != cut || page.rowCount() != count) {
            page = new Page(cut, count, EMPTY, null);
            recentPages[index] = page;
        }
        return page;
    }

    private @Nullable ReadRequest scanRows(
            ReadProgram program, IndexTables tables, ReadRequest request, long cut, ByteWriter output) {
        if (source == null) {
            byte[] from = tables.getLayout().grouping() == null
                    ? request.from()
                    : GroupMerger.findFlatLowerBound(request.from());
            cursor.open(tables.getSpine(), from, request.to(), request.isReverse(), cut);
        }
        while (true) {
            boolean hasMore = fillBatch(program);
            boolean isJoined = joiner.tryJoinLookups(program, tables, cut, usesCachedValues);
            if (!isJoined && batch.size() <= 1) {
                access.markMissed();
            }
            if (access.hasMissed()) {
                return null;
            }
            if (!isJoined) {
                return rescanBatchByRow(program, tables, request, cut, output);
            }

            int lastRow = unguardedExecutor == null
                    ? writeBatch(program, output)
                    : unguardedExecutor.execute(() -> writeBatch(program, output));
            if (remainingLimit == 0) {
                checkErrorsThroughRow(tables, request, cut, lastRow);
                return null;
            }
            if (lastRow < batch.size()) {
                return continueAtRow(tables, request, cut, lastRow, true);
            }
            if (!hasMore) {
                checkErrors(tables, request.from(), request.to(), cut);
                return null;
            }
            if (hasReachedWorkLimit() || unguardedExecutor != null) {
                return source != null
                        ? continueAtRow(tables, request, cut, batch.size() - 1, false)
                        : continueAtEntry(
                                tables,
                                request,
                                cut,
                                Arrays.copyOfRange(access.getBytes(), cursor.getKeyStart(), cursor.getRowEnd()),
                                false);
            }
        }
    }

    /** Continues from the first row of the batch, with one row in each further batch of this page. */
    private @Nullable ReadRequest rescanBatchByRow(
            ReadProgram program, IndexTables tables, ReadRequest request, long cut, ByteWriter output) {
        access.clearRequiredMemory();
        maxBatchSize = 1;
        entryCount = 0;
        ReadRequest remainder = continueAtRow(tables, request, cut, 0, true);
        source = openSource(program, tables, remainder, cut);
        return scanRows(program, tables, remainder, cut, output);
    }

    private boolean hasReachedWorkLimit() {
        return entryCount >= entryLimit || (hasCopiedEnough() && entryCount > 0);
    }

    private boolean hasCopiedEnough() {
        return access.getWorkBytes() - (source == null ? 0 : source.getSeekWorkBytes()) > MAX_PAGE_WORK_BYTES;
    }

    /** Returns false if the range is exhausted. */
    private boolean fillBatch(ReadProgram program) {
        batch.reset(program);
        long targetSize = program.filter != null
                ? maxBatchSize
                : Math.min(maxBatchSize, LongMath.saturatedAdd(remainingOffset, remainingLimit));
        if (source != null) {
            boolean hasMore = batch.fillFrom(
                    program, source, Math.clamp(entryLimit - entryCount, 1, (int) targetSize), this::isOutOfWork);
            entryCount += batch.size();
            if (meter != null && isOutOfWork()) {
                // The next page would compute the same batch again, so this one gets a budget to write it, and then
                // ends.
                unitLimit = meter.getTotalUnits() + WorkMeter.BUDGET_UNITS;
                entryLimit = entryCount;
            }
            return hasMore;
        }
        cursor.releaseRows();
        while (batch.size() < targetSize && !batch.isOversized() && !hasReachedWorkLimit()) {
            if (!cursor.next()) {
                return false;
            }
            entryCount++;
            long weight = cursor.getWeight();
            if (weight > 0) {
                batch.add(cursor, weight);
            }
        }
        return true;
    }

    /** Returns the row at which the limit was reached or the page became full, or else the size of the batch. */
    private int writeBatch(ReadProgram program, ByteWriter output) {
        int row = 0;
        while (row < batch.size() && tryStartRow() && writeCopies(program, row, output) && remainingLimit > 0) {
            row++;
        }
        rowEncoder.flush(program, output);
        return row;
    }

    /** Returns false if the expressions of the earlier rows have used up the page's work. */
    private boolean tryStartRow() {
        if (meter != null) {
            meter.startStep();
        }
        return !isOutOfWork();
    }

    private boolean isOutOfWork() {
        return meter != null && meter.getTotalUnits() >= unitLimit;
    }

    /** Returns false if the page is full. {@link #remainingOffset} is then the number of copies already consumed. */
    private boolean writeCopies(ReadProgram program, int row, ByteWriter output) {
        long weight = batch.getWeight(row);
        if (weight == 0 || !rowEncoder.acceptsRow(program, row)) {
            return true;
        }
        long copy = Math.min(remainingOffset, weight);
        remainingOffset -= copy;
        for (; copy < weight && remainingLimit > 0; copy++) {
            if (output.size() >= outputLimit || (hasCopiedEnough() && rowCount > 0)) {
                remainingOffset = copy;
                return false;
            }
            if (!rowEncoder.writeRow(program, row, output)) {
                break;
            }
            rowCount++;
            remainingLimit--;
        }
        return true;
    }

    /** The index key alone identifies an aggregated row, and a boundary must not divide its members. */
    private ReadRequest continueAtRow(IndexTables tables, ReadRequest request, long cut, int row, boolean isInclusive) {
        if (tables.getLayout().aggregation() == null) {
            return continueAtEntry(tables, request, cut, batch.copyEntryKey(row), isInclusive);
        }
        byte[] key = batch.copyIndexKey(row);
        return continueAt(tables, request, cut, isInclusive == request.isReverse() ? KeyCodec.prefixEnd(key) : key);
    }

    private ReadRequest continueAtEntry(
            IndexTables tables, ReadRequest request, long cut, byte[] entryKey, boolean isInclusive) {
        return continueAt(
                tables, request, cut, isInclusive == request.isReverse() ? KeyCodec.getSuccessor(entryKey) : entryKey);
    }

    private ReadRequest continueAt(IndexTables tables, ReadRequest request, long cut, byte[] boundary) {
        checkErrorsUpTo(tables, request, cut, boundary);
        byte[] from = request.isReverse() ? request.from() : boundary;
        byte[] to = request.isReverse() ? boundary : request.to();
        return new ReadRequest(
                request.partition(),
                from,
                to,
                request.isReverse(),
                remainingOffset,
                remainingLimit,
                cut,
                true,
                request.context());
    }

    private void checkErrorsThroughRow(IndexTables tables, ReadRequest request, long cut, int row) {
        if (tables.mayHaveErrors()) {
            byte[] indexKey = batch.copyIndexKey(row);
            checkErrorsUpTo(tables, request, cut, request.isReverse() ? indexKey : KeyCodec.prefixEnd(indexKey));
        }
    }

    private void checkErrorsUpTo(IndexTables tables, ReadRequest request, long cut, byte[] boundary) {
        checkErrors(
                tables,
                request.isReverse() ? boundary : request.from(),
                request.isReverse() ? request.to() : boundary,
                cut);
    }

    private void checkErrors(IndexTables tables, byte[] from, byte @Nullable [] to, long cut) {
        if (tables.mayHaveErrors()) {
            throwFirstError(tables.getPartitionErrors(), EMPTY, null, cut, false);
            for (IndexTables shared : tables.listSharedTables()) {
                throwFirstError(shared.getPartitionErrors(), EMPTY, null, cut, false);
            }
            throwFirstError(tables.getRangeErrors(), from, to, cut, false);
            checkTruncatedErrors(tables, from, cut);
            checkTruncatedErrors(tables, to, cut);
        }
    }

    /** The error of a key that is too long has only its prefix, so the key may lie on either side of a longer bound. */
    private void checkTruncatedErrors(IndexTables tables, byte @Nullable [] bound, long cut) {
        if (bound != null && bound.length > ChangeFormat.TRUNCATED_KEY_BYTES) {
            byte[] prefix = Arrays.copyOf(bound, ChangeFormat.TRUNCATED_KEY_BYTES);
            throwFirstError(tables.getRangeErrors(), prefix, KeyCodec.prefixEnd(prefix), cut, true);
        }
    }

    private void throwFirstError(
            SortedTable errors, byte[] from, byte @Nullable [] to, long cut, boolean requiresTruncatedKey) {
        cursor.open(errors, from, to, false, cut);
        while (cursor.next()) {
            if (cursor.getWeight() > 0
                    && (!requiresTruncatedKey
                            || cursor.getRowStart() - cursor.getKeyStart() == ChangeFormat.TRUNCATED_KEY_BYTES)) {
                var encoded = new ByteReader(
                        access.getBytes(), cursor.getRowStart(), cursor.getRowEnd() - cursor.getRowStart());
                throw new SqlException(ChangeFormat.ERROR_CODEC.read(encoded));
            }
        }
    }
}
