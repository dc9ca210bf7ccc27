package io.lockstep.audit;

import com.google.common.primitives.Ints;
import io.lockstep.protocol.audit.AuditJob;
import io.lockstep.protocol.audit.AuditMessage;
import io.lockstep.protocol.cluster.DataflowDefinition;
import io.lockstep.protocol.shard.TableScans;
import io.lockstep.protocol.view.RowDigests;
import io.lockstep.runtime.Cancellable;
import io.lockstep.runtime.Message;
import io.lockstep.runtime.TuningConfig;
import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.sql.SqlError;
import io.lockstep.sql.SqlState;
import io.lockstep.sql.executor.ExecutionResources;
import io.lockstep.sql.executor.QueryExecution;
import io.lockstep.sql.executor.RowSource;
import io.lockstep.sql.expression.Evaluator;
import io.lockstep.sql.expression.ExpressionCompiler;
import io.lockstep.sql.function.EvaluationContext;
import io.lockstep.sql.function.PortableContext;
import io.lockstep.sql.plan.Plan;
import io.lockstep.sql.plan.ScanQuery;
import io.lockstep.storage.KeyCodec;
import io.lockstep.storage.RowCodec;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Runs one worker's {@link DistributedPlan} with the batch executor, and digests its rows. */
final class ReferenceWorker {
    /** The sampled rows travel in one message. */
    private static final int MAX_SAMPLE_BYTES = 32 << 20;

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
    private final List<AuditMessage.SampledRow> sampledRows = new ArrayList<>();
    private final ByteWriter scratch = new ByteWriter();
    private long sampledByteCount;

    ReferenceWorker(AuditContext context, long jobId, AuditJob.DigestReference job) {
        this.context = context;
        this.jobId = jobId;
        this.job = job;
        this.workerIndex = job.workers().indexOf(context.address());
        this.plan = new DistributedPlan(job.definition().plan(), workerIndex);
        job.sampledBuckets().forEach(sampledBuckets::set);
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
                page -> {
                    page.rows().forEach(row -> digestRow(row, digests));
                    if (sampledByteCount > MAX_SAMPLE_BYTES) {
                        onError.accept(new SqlError(
                                SqlState.PROGRAM_LIMIT_EXCEEDED,
                                "the sampled rows exceed " + MAX_SAMPLE_BYTES + " bytes"));
                    } else if (page.isLast()) {
                        onEnd.run();
                    } else {
                        digestPages(rows, digests, onEnd, onError);
                    }
                },
                onError);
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
            sampledRows.add(new AuditMessage.SampledRow(bucket, RowCodec.encode(row)));
            sampledByteCount += sampledRows.getLast().row().length;
        }
    }

    private int getPartition(@Nullable Object value, int partitionCount) {
        scratch.reset();
        KeyCodec.writeValue(scratch, value);
        return KeyCodec.partitionOfHash(KeyCodec.hash(scratch.array(), 0, scratch.size()), partitionCount);
    }

    private ExchangeWriter createWriter(DistributedPlan.Exchange exchange) {
        Evaluator key = exchange.key() == null ? null : ExpressionCompiler.compile(exchange.key());
        int[] workerIndexByShard = Ints.toArray(job.workerIndexByShard());
        return new ExchangeWriter(
                context.loop().random().nextLong(),
                execute(exchange.input()),
                job.workers().size(),
                row -> key == null
                        ? 0
                        : workerIndexByShard[
                                getPartition(key.evaluate(row, EvaluationContext.EMPTY), workerIndexByShard.length)]);
    }

    private RowSource execute(Plan fragment) {
        var resources = new ExecutionResources(
                context.loop(),
                context.runtime().disk(),
                context.memory(),
                TuningConfig.DEFAULT,
                context.getExecutor(job.isBackground()),
                job.isBackground() ? BACKGROUND_SLICE_WORK_UNITS : DETAILED_SLICE_WORK_UNITS);
        return new QueryExecution(fragment, EvaluationContext.EMPTY, this::openScan, resources);
    }

    private RowSource openScan(ScanQuery query) {
        if (query.scan() instanceof Plan.TableScan) {
            return new TableScans(
                            context.scanner(),
                            job.cut(),
                            PortableContext.NONE,
                            shardId -> job.workerIndexByShard().get(shardId) == workerIndex,
                            job.isBackground() ? TableScans.Prefetch.MINIMAL : TableScans.Prefetch.LOCAL)
                    .openScan(query);
        }
        int exchangeIndex = DistributedPlan.getExchangeIndex(query.scan());
        return new ExchangeReader(
                context.workers(),
                job.workers(),
                pageIndex -> new AuditMessage.FetchRows(jobId, exchangeIndex, workerIndex, pageIndex));
    }
}
