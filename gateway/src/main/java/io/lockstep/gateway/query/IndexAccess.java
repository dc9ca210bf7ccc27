package io.lockstep.gateway.query;

import com.google.common.collect.Lists;
import io.lockstep.protocol.cluster.ClusterMetadata;
import io.lockstep.protocol.cluster.Dataflow;
import io.lockstep.protocol.view.EncodedShape;
import io.lockstep.protocol.view.PreparedRead;
import io.lockstep.protocol.view.ReadRequest;
import io.lockstep.protocol.view.ReadShape;
import io.lockstep.protocol.view.RowEncoding;
import io.lockstep.protocol.view.ViewClient;
import io.lockstep.runtime.work.WorkMeter;
import io.lockstep.sql.expression.Evaluator;
import io.lockstep.sql.expression.Expression;
import io.lockstep.sql.expression.ExpressionCompiler;
import io.lockstep.sql.expression.Expressions;
import io.lockstep.sql.expression.RowCountClause;
import io.lockstep.sql.function.EvaluationContext;
import io.lockstep.sql.function.PortableContext;
import io.lockstep.sql.plan.AccessPath;
import io.lockstep.sql.plan.ComputedIndex;
import io.lockstep.sql.plan.KeyRange;
import io.lockstep.sql.plan.KeyRangeEvaluator;
import io.lockstep.sql.plan.Plan;
import io.lockstep.sql.plan.ScanQuery;
import io.lockstep.sql.type.SqlType;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The best way to answer a {@link ScanQuery} from the indexes that dataflows maintain. */
final class IndexAccess {
    /** Stands for the present in {@link #choose}: exactly the active dataflows are readable at this cut. */
    static final long CURRENT_CUT = Dataflow.NEVER - 1;

    private final Dataflow dataflow;
    private final ScanQuery query;
    private final AccessPath path;
    private final KeyRangeEvaluator ranges;
    private final @Nullable Evaluator limit;
    private final @Nullable Evaluator offset;
    private final boolean isFilterPushed;
    private final boolean needsClock;
    private final boolean needsParameters;
    private final boolean computesOutputs;
    private @Nullable PreparedRead storedRowRead;
    private @Nullable PackedRequestEncoder requestEncoder;

    private IndexAccess(Dataflow dataflow, AccessPath path, ScanQuery query) {
        this.dataflow = dataflow;
        this.query = query;
        this.path = path;
        this.ranges = new KeyRangeEvaluator(path);
        this.limit = query.limit() == null ? null : ExpressionCompiler.compile(query.limit());
        this.offset = query.offset() == null ? null : ExpressionCompiler.compile(query.offset());
        List<Expression> expressions =
                Lists.asList(path.residual(), query.outputs().toArray(Expression[]::new));
        this.isFilterPushed = !Expressions.isVolatile(path.residual());
        this.needsClock = !expressions.stream().allMatch(Expressions::isDeterministic);
        this.needsParameters = expressions.stream()
                .anyMatch(root -> Expressions.anyMatch(root, Expression.Parameter.class::isInstance));
        this.computesOutputs = isOrdered() && !query.isVolatile();
    }

    /** Returns null if the relation has no dataflow that is readable at {@code cutNumber}. */
    static @Nullable IndexAccess choose(ClusterMetadata metadata, ScanQuery query, long cutNumber) {
        int relationId = query.scan() instanceof Plan.ViewScan view
                ? view.viewId()
                : ((Plan.TableScan) query.scan()).table().id();
        int lastColumn = query.scan().columns().stream().reduce(-1, Math::max);
        return metadata.dataflows().listByRelation(relationId).stream()
                .filter(dataflow -> dataflow.isReadableAt(cutNumber))
                .filter(dataflow -> !dataflow.definition().isChangeFeed()
                        && lastColumn < dataflow.definition().plan().types().size())
                .map(dataflow -> tryCreate(dataflow, query))
                .filter(Objects::nonNull)
                .max(Comparator.comparingInt(access -> access.path.getScore()))
                .orElse(null);
    }

    private static @Nullable IndexAccess tryCreate(Dataflow dataflow, ScanQuery query) {
        ComputedIndex computed = query.scan() instanceof Plan.TableScan
                ? ComputedIndex.match(dataflow.definition().plan())
                : null;
        ScanQuery stored = computed == null ? query : computed.tryRewrite(query);
        return stored == null
                ? null
                : new IndexAccess(
                        dataflow, stored.getAccessPath(dataflow.definition().keys()), stored);
    }

    Dataflow dataflow() {
        return dataflow;
    }

    AccessPath path() {
        return path;
    }

    int partitionCount() {
        return dataflow.definition().viewPartitions();
    }

    /** Returns whether some partitions have no replica on {@code nodeId}. */
    boolean isForwardedFrom(int nodeId) {
        return !dataflow.viewNodeIds().stream().allMatch(nodeIds -> nodeIds.contains(nodeId));
    }

    boolean hasReplicaOn(int nodeId, int partition) {
        return dataflow.viewNodeIds().get(partition).contains(nodeId);
    }

    /** Returns whether reading the ranges one after another yields the query's order. */
    boolean isOrdered() {
        return !path.needsSort()
                && (query.order().isEmpty()
                        || partitionCount() == 1
                        || !path.prefix().isEmpty());
    }

    /** Returns whether the replica applies all of the query's filter. */
    boolean isFilterPushed() {
        return isFilterPushed;
    }

    /** Returns whether the replica can compute the query's result, except for its offset and limit. */
    boolean computesOutputs() {
        return computesOutputs;
    }

    /**
     * Returns a read of the query's outputs if {@link #computesOutputs}, and otherwise of the relation's rows. It may run in a
     * computation.
     */
    PreparedRead prepareStoredRowRead(ViewClient views) {
        PreparedRead cached = WorkMeter.<@Nullable PreparedRead>callOnLoop(() -> storedRowRead);
        if (cached != null) {
            return cached;
        }
        EncodedShape shape =
                createShape(computesOutputs ? query.outputs() : listScannedColumns(), new RowEncoding.StoredRows());
        return WorkMeter.callOnLoop(() -> {
            storedRowRead = views.prepare(shape);
            return storedRowRead;
        });
    }

    /** Returns the relation's columns by ordinal, with nulls for those that the query does not read. */
    private List<Expression> listScannedColumns() {
        List<Integer> ordinals = query.scan().columns();
        List<SqlType> types = query.scan().types();
        Expression[] columns = new Expression[ordinals.stream().reduce(-1, Math::max) + 1];
        Arrays.fill(columns, new Expression.Literal(null, SqlType.UNKNOWN));
        for (int i = 0; i < ordinals.size(); i++) {
            columns[ordinals.get(i)] = new Expression.Column(ordinals.get(i), types.get(i));
        }
        return List.of(columns);
    }

    EncodedShape createShape(List<Expression> outputs, RowEncoding encoding) {
        return EncodedShape.of(
                new ReadShape(dataflow.id(), isFilterPushed ? path.residual() : Expressions.TRUE, outputs, encoding));
    }

    /** Returns whether the replica evaluates expressions with parameters. */
    boolean needsParameters() {
        return needsParameters;
    }

    /** Returns the {@link ReadRequest#context} of one execution. */
    @Nullable
    PortableContext captureContext(StatementContext context) {
        return needsClock || needsParameters
                ? PortableContext.capture(context, context.parameters(), needsClock)
                : null;
    }

    PackedRequestEncoder getRequestEncoder() {
        if (requestEncoder == null) {
            requestEncoder = new PackedRequestEncoder(this, query);
        }
        return requestEncoder;
    }

    List<KeyRange> evaluateRanges(EvaluationContext context) {
        return ranges.evaluate(context);
    }

    long evaluateLimit(EvaluationContext context) {
        return RowCountClause.LIMIT.evaluate(limit, context);
    }

    long evaluateOffset(EvaluationContext context) {
        return RowCountClause.OFFSET.evaluate(offset, context);
    }
}
