package io.lockstep.audit;

import com.google.common.primitives.Ints;
import io.lockstep.protocol.audit.AuditJob;
import io.lockstep.protocol.audit.AuditMessage;
import io.lockstep.protocol.cluster.DataflowDefinition;
import io.lockstep.protocol.shard.ScanMemory;
import io.lockstep.protocol.shard.TableScans;
import io.lockstep.protocol.view.RowDigests;
import io.lockstep.protocol.view.SampledRow;
import io.lockstep.runtime.Cancellable;
import io.lockstep.runtime.Message;
import io.lockstep.runtime.TuningConfig;
import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.sql.SqlError;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.SqlState;
import io.lockstep.sql.executor.ExecutionResources;
import io.lockstep.sql.executor.QueryExecution;
import io.lockstep.sql.executor.RowPage;
import io.lockstep.sql.executor.RowSource;
import io.lockstep.sql.expression.Expression;
import io.lockstep.sql.function.EvaluationContext;
import io.lockstep.sql.function.PortableContext;
import io.lockstep.sql.plan.Plan;
import io.lockstep.sql.plan.Plans;
import io.lockstep.sql.plan.ScanQuery;
import io.lockstep.sql.type.Values;
import io.lockstep.storage.KeyCodec;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Runs one worker's {@link DistributedPlan} with the batch executor, and digests its rows. */
final class ReferenceWorker {
    private static final int MAX_IDLE_SCRATCH_BYTES = 128 << 10;
    /** The widest row that a job computes unless it is exclusive. */
    private static final int MAX_SHARED_RESULT_ROW_BYTES = 1 << 20;

    private static final SqlError WIDE_ROW =
            new SqlError(SqlState.OUT_OF_MEMORY, "a row is too wide for an audit that shares its node");

    /** Between two pauses the CPU caches are lost, and a row operation takes 2 to 4 microseconds on a busy node. */
    private static final int BACKGROUND_SLICE_WORK_UNITS = 96;

    private static final int DETAILED_SLICE_WORK_UNITS = 384;

    private final AuditContext context;
    private final long jobId;
    private final AuditJob.DigestReference job;
    private final int workerIndex;
    private final DistributedPlan plan;
    private final List<ExchangeWriter> writers = new ArrayList<>();
    private final BitSet sampledBuckets = new BitSet();
    private final List<AuditMessage.ExpectedRow> sampledRows = new ArrayList<>();
    private final SampledRow.Sampler sampler = new SampledRow.Sampler();
    private final ByteWriter scratch = new ByteWriter();
    private boolean isCancelled;

    ReferenceWorker(AuditContext context, long jobId, AuditJob.DigestReference job) {
        this.context = context;
        this.jobId = jobId;
        this.job = job;
        this.workerIndex = job.workers().indexOf(context.address());
        this.plan = new DistributedPlan(job.definition().plan(), workerIndex);
        job.sampledBuckets().forEach(sampledBuckets::set);
    }

    /** Returns the heap of one worker of a job that is not exclusive, besides that of its operators. */
    static long estimateHeapBytes(AuditJob.DigestReference job) {
        long exchangeCount =
                new DistributedPlan(job.definition().plan(), 0).exchanges().size();
        TableScans.Prefetch prefetch = choosePrefetch(job);
        return (long) job.bucketCount() * job.definition().viewPartitions() * RowDigests.BYTES_PER_BUCKET
                + Math.max(1, exchangeCount) * prefetch.pageCount() * prefetch.pageBytes()
                + exchangeCount * ExchangeWriter.estimateHeapBytes(job.workers().size());
    }

    /** Starts the work. Other workers can still fetch rows after {@code onDigested}, until it is cancelled. */
    Cancellable start(Consumer<AuditMessage.Digested> onDigested, Consumer<SqlError> onError) {
        plan.exchanges().forEach(exchange -> writers.add(createWriter(exchange)));
        RowSource rows = execute(plan.root());
        RowDigests digests =
                RowDigests.createEmpty(job.bucketCount() * job.definition().viewPartitions());
        Runnable onEnd = () -> onDigested.accept(new AuditMessage.Digested(digests.encode(), sampledRows));
        digestPages(rows, digests, onEnd, onError);
        return () -> {
            isCancelled = true;
            rows.close();
            writers.forEach(ExchangeWriter::close);
        };
    }

    void fetchRows(AuditMessage.FetchRows request, Consumer<Message> responder) {
        writers.get(request.exchangeIndex()).fetchRows(request, responder);
    }

    void sendKeepAlives() {
        writers.forEach(ExchangeWriter::sendKeepAlives);
    }

    private void digestPages(RowSource rows, RowDigests digests, Runnable onEnd, Consumer<SqlError> onError) {
        rows.fetch(
                page -> digestPage(
                        page,
                        digests,
                        page.isLast() ? onEnd : () -> digestPages(rows, digests, onEnd, onError),
                        onError),
                onError);
    }

    private void digestPage(RowPage page, RowDigests digests, Runnable onDone, Consumer<SqlError> onError) {
        Runnable digestRows = () -> {
            page.rows().forEach(row -> digestRow(row, digests));
            scratch.resetAndTrim(MAX_IDLE_SCRATCH_BYTES);
        };
        if (!hasWideRow(page)) {
            digestRows.run();
            onDone.run();
            return;
        }
        context.loop()
                .runBlocking(
                        Executors.callable(digestRows, true),
                        _ -> {
                            if (!isCancelled) {
                                onDone.run();
                            }
                        },
                        failure -> onError.accept(SqlException.convertFailure(failure, "cannot digest a row")));
    }

    /** A wide row ends its page. */
    private static boolean hasWideRow(RowPage page) {
        return !page.rows().isEmpty() && Values.estimateRowBytes(page.rows().getLast()) > MAX_SHARED_RESULT_ROW_BYTES;
    }

    private void digestRow(Object[] row, RowDigests digests) {
        DataflowDefinition definition = job.definition();
        int partition = definition.viewPartitions() == 1
                ? 0
                : getPartition(row[definition.keys().getFirst().column()], definition.viewPartitions());
        long rowHash = RowDigests.hashRow(row, scratch);
        int bucket = partition * job.bucketCount() + RowDigests.getBucket(rowHash, job.bucketCount());
        digests.addToBucket(bucket, rowHash, 1);
        if (sampledBuckets.get(bucket)) {
            sampledRows.add(new AuditMessage.ExpectedRow(bucket, sampler.sampleRow(rowHash, () -> row)));
        }
    }

    private int getPartition(@Nullable Object value, int partitionCount) {
        scratch.reset();
        KeyCodec.writeValue(scratch, value);
        return KeyCodec.partitionOfHash(KeyCodec.hash(scratch.array(), 0, scratch.size()), partitionCount);
    }

    private ExchangeWriter createWriter(DistributedPlan.Exchange exchange) {
        // The executor computes the key as an extra column, because it keeps costly expressions off the event loop.
        List<Expression> columns = new ArrayList<>(Plans.getColumnReferences(exchange.input()));
        int columnCount = columns.size();
        Expression key = exchange.key();
        if (key != null) {
            columns.add(key);
        }
        int[] workerIndexByShard = Ints.toArray(job.workerIndexByShard());
        return new ExchangeWriter(
                context.loop().random().nextLong(),
                execute(key == null ? exchange.input() : new Plan.Project(exchange.input(), columns)),
                columnCount,
                job.workers().size(),
                row -> key == null ? 0 : workerIndexByShard[getPartition(row[columnCount], workerIndexByShard.length)]);
    }

    private RowSource execute(Plan fragment) {
        var resources = new ExecutionResources(
                context.loop(),
                context.runtime().disk(),
                context.memory().operators,
                TuningConfig.DEFAULT,
                context.getExecutor(job.isBackground()),
                job.isBackground() ? BACKGROUND_SLICE_WORK_UNITS : DETAILED_SLICE_WORK_UNITS);
        RowSource rows = new QueryExecution(fragment, EvaluationContext.EMPTY, this::openScan, resources);
        return job.isExclusive() ? rows : new NarrowRowSource(rows);
    }

    private static TableScans.Prefetch choosePrefetch(AuditJob.DigestReference job) {
        TableScans.Prefetch prefetch = job.isBackground() ? TableScans.Prefetch.MINIMAL : TableScans.Prefetch.LOCAL;
        return job.isExclusive() ? prefetch : prefetch.withoutWideRows();
    }

    private RowSource openScan(ScanQuery query) {
        if (query.scan() instanceof Plan.TableScan) {
            return new TableScans(
                            context.scanner(),
                            job.cut(),
                            PortableContext.NONE,
                            shardId -> job.workerIndexByShard().get(shardId) == workerIndex,
                            choosePrefetch(job),
                            ScanMemory.createUnshared(context.loop()))
                    .openScan(query);
        }
        int exchangeIndex = DistributedPlan.getExchangeIndex(query.scan());
        return new ExchangeReader(
                context.workers(),
                job.workers(),
                pageIndex -> new AuditMessage.FetchRows(jobId, exchangeIndex, workerIndex, pageIndex));
    }

    /** Fails at the first page that has a wide row. Such a row ends its page. */
    private record NarrowRowSource(RowSource input) implements RowSource {
        @Override
        public void fetch(Consumer<RowPage> onPage, Consumer<SqlError> onError) {
            input.fetch(
                    page -> {
                        if (hasWideRow(page)) {
                            onError.accept(WIDE_ROW);
                        } else {
                            onPage.accept(page);
                        }
                    },
                    onError);
        }

        @Override
        public void close() {
            input.close();
        }
    }
}
