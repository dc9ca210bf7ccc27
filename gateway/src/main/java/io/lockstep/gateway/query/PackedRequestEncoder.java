package io.lockstep.gateway.query;

import com.google.common.collect.Lists;
import io.lockstep.pgwire.PackedParameters;
import io.lockstep.protocol.view.ReadRequest;
import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.sql.expression.Expression;
import io.lockstep.sql.expression.RowCountClause;
import io.lockstep.sql.function.PortableContext;
import io.lockstep.sql.packed.PackedContext;
import io.lockstep.sql.packed.PackedExpression;
import io.lockstep.sql.plan.AccessPath;
import io.lockstep.sql.plan.BoundEncoder;
import io.lockstep.sql.plan.ScanQuery;
import io.lockstep.sql.type.ValueCosts;
import io.lockstep.storage.KeyCodec;
import io.lockstep.storage.PackedRow;
import io.lockstep.storage.RowCodec;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Computes the request of a deterministic {@link PageRead} from packed parameters, without decoding them. It belongs to one
 * event loop.
 */
final class PackedRequestEncoder {
    private static final PackedRow NO_ROW = new PackedRow();
    private static final int MAX_RETAINED_BYTES = 256;

    private final IndexAccess index;
    private final PackedContext context = new PackedContext();
    private final ByteWriter field = new ByteWriter();
    private final ByteWriter start = new ByteWriter();
    private final ByteWriter end = new ByteWriter();
    private final BoundEncoder.ValueWriter<PackedContext> prefixValues;
    private final BoundEncoder<PackedContext> startEncoder;
    private final BoundEncoder<PackedContext> endEncoder;
    private final @Nullable PackedExpression limit;
    private final @Nullable PackedExpression offset;

    PackedRequestEncoder(IndexAccess index, ScanQuery query) {
        this.index = index;
        prefixValues = compileValues(Lists.transform(index.path().prefix(), AccessPath.KeyValue::value), field);
        startEncoder = new BoundEncoder<>(index.path(), true, values -> compileValues(values, field));
        endEncoder = new BoundEncoder<>(index.path(), false, values -> compileValues(values, field));
        limit = query.limit() == null ? null : PackedExpression.compile(query.limit());
        offset = query.offset() == null ? null : PackedExpression.compile(query.offset());
    }

    /** Returns null if the parameters select no key range. It charges the work meter. */
    @Nullable
    ReadRequest encodeRequest(PackedParameters parameters, long cut, boolean isExactCut) {
        context.setParameters(parameters.bytes(), 0, parameters.length());
        try {
            long rowLimit = evaluateRowCount(RowCountClause.LIMIT, limit);
            long rowOffset = evaluateRowCount(RowCountClause.OFFSET, offset);
            int partition = encodePrefix();
            if (partition < 0 || !tryEncodeBounds()) {
                return null;
            }
            return new ReadRequest(
                    partition,
                    start.toByteArray(),
                    end.toByteArray(),
                    index.path().isBackward(),
                    rowOffset,
                    rowLimit,
                    cut,
                    isExactCut,
                    index.needsParameters() ? PortableContext.capture(context, parameters.decode(), false) : null);
        } finally {
            context.clearParameters();
            field.resetAndTrim(MAX_RETAINED_BYTES);
            start.resetAndTrim(MAX_RETAINED_BYTES);
            end.resetAndTrim(MAX_RETAINED_BYTES);
        }
    }

    private long evaluateRowCount(RowCountClause clause, @Nullable PackedExpression expression) {
        return clause.toRowCount(expression == null ? null : expression.evaluate(NO_ROW, context));
    }

    /** Writes the prefix to {@link #start}. Returns its partition, or -1 if it has a null. */
    private int encodePrefix() {
        int partition = 0;
        for (int i = 0; i < index.path().prefix().size(); i++) {
            if (!prefixValues.tryWriteValue(i, index.path().keys().get(i), context, start)) {
                return -1;
            }
            if (i == 0 && index.partitionCount() > 1) {
                KeyCodec.writeField(end, field.array(), 0);
                partition = KeyCodec.partitionOfHash(KeyCodec.hash(end.array(), 0, end.size()), index.partitionCount());
            }
        }
        return partition;
    }

    private boolean tryEncodeBounds() {
        end.reset();
        end.writeBytes(start.array(), 0, start.size());
        return startEncoder.tryEncode(context, start)
                && endEncoder.tryEncode(context, end)
                && Arrays.compareUnsigned(start.array(), 0, start.size(), end.array(), 0, end.size()) < 0;
    }

    /** The result leaves each value in {@code field}. */
    private static BoundEncoder.ValueWriter<PackedContext> compileValues(
            List<Expression> expressions, ByteWriter field) {
        PackedExpression[] values = PackedExpression.compileAll(expressions);
        return (valueIndex, column, context, key) -> {
            field.reset();
            values[valueIndex].writeField(NO_ROW, context, field);
            if (RowCodec.isNull(field.array(), 0)) {
                return false;
            }
            ValueCosts.chargeEncodedRow(field.size());
            KeyCodec.writeField(key, field.array(), 0, column.descending(), column.nullsFirst());
            return true;
        };
    }
}
