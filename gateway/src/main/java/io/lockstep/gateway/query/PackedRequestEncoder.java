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
import io.lockstep.sql.plan.SortKey;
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
    private static final int COMPUTED = -1;
    private static final SortKey PARTITION_KEY_ORDER = SortKey.ascending(0);

    /** A key value, which is read in place if it is the parameter {@code parameterIndex}. */
    private record KeyValue(int parameterIndex, PackedExpression expression) {
        static KeyValue compile(Expression value) {
            return new KeyValue(
                    value instanceof Expression.Parameter parameter ? parameter.index() : COMPUTED,
                    PackedExpression.compile(value));
        }
    }

    private final PackedContext context = new PackedContext();
    private final ByteWriter field = new ByteWriter();
    private final ByteWriter key = new ByteWriter();
    private final KeyValue[] prefixValues;
    private final SortKey[] columns;
    /** Null if the range is all keys with a non-empty prefix. */
    private final @Nullable List<BoundEncoder<PackedParameters>> boundEncoders;

    private final @Nullable PackedExpression limit;
    private final @Nullable PackedExpression offset;
    private final long constantLimit;
    private final int partitionCount;
    private final boolean isBackward;
    private final boolean sendsParameters;
    private boolean isContextBound;

    PackedRequestEncoder(IndexAccess index, ScanQuery query) {
        AccessPath path = index.path();
        prefixValues = compileValues(Lists.transform(path.prefix(), AccessPath.KeyValue::value));
        columns = path.keys().toArray(SortKey[]::new);
        boundEncoders = path.start() == null && path.end() == null && prefixValues.length > 0
                ? null
                : List.of(
                        new BoundEncoder<>(path, true, this::compileBound),
                        new BoundEncoder<>(path, false, this::compileBound));
        if (query.limit() instanceof Expression.Literal literal
                && literal.value() instanceof Long count
                && count >= 0) {
            constantLimit = count;
            limit = null;
        } else {
            constantLimit = ReadRequest.NO_LIMIT;
            limit = query.limit() == null ? null : PackedExpression.compile(query.limit());
        }
        offset = query.offset() == null ? null : PackedExpression.compile(query.offset());
        partitionCount = index.partitionCount();
        isBackward = path.isBackward();
        sendsParameters = index.needsParameters();
    }

    /** Returns null if the parameters select no key range. It charges the work meter. */
    @Nullable
    ReadRequest encodeRequest(PackedParameters parameters, long cut, boolean isExactCut) {
        try {
            long rowLimit = limit == null
                    ? constantLimit
                    : RowCountClause.LIMIT.toRowCount(limit.evaluate(NO_ROW, bindContext(parameters)));
            long rowOffset = offset == null
                    ? 0
                    : RowCountClause.OFFSET.toRowCount(offset.evaluate(NO_ROW, bindContext(parameters)));
            byte[] prefix = encodePrefix(parameters);
            if (prefix == null) {
                return null;
            }
            byte[] from = boundEncoders == null ? prefix : encodeBound(boundEncoders.getFirst(), prefix, parameters);
            byte[] to = boundEncoders == null
                    ? KeyCodec.prefixEnd(prefix)
                    : encodeBound(boundEncoders.getLast(), prefix, parameters);
            if (from == null || to == null || (boundEncoders != null && Arrays.compareUnsigned(from, to) >= 0)) {
                return null;
            }
            return new ReadRequest(
                    partitionCount == 1 ? 0 : computePartition(parameters),
                    from,
                    to,
                    isBackward,
                    rowOffset,
                    rowLimit,
                    cut,
                    isExactCut,
                    sendsParameters ? PortableContext.capture(context, parameters.decode(), false) : null);
        } finally {
            key.resetAndTrim(MAX_RETAINED_BYTES);
            if (isContextBound) {
                isContextBound = false;
                context.clearParameters();
                field.resetAndTrim(MAX_RETAINED_BYTES);
            }
        }
    }

    private PackedContext bindContext(PackedParameters parameters) {
        if (!isContextBound) {
            isContextBound = true;
            context.setParameters(parameters.bytes(), 0, parameters.length());
        }
        return context;
    }

    /** Returns null if a value is null. */
    private byte @Nullable [] encodePrefix(PackedParameters parameters) {
        for (int index = 0; index < prefixValues.length; index++) {
            if (!tryWriteValue(prefixValues[index], columns[index], parameters, key)) {
                return null;
            }
        }
        return key.toByteArray();
    }

    private byte @Nullable [] encodeBound(
            BoundEncoder<PackedParameters> encoder, byte[] prefix, PackedParameters parameters) {
        key.reset();
        key.writeBytes(prefix);
        return encoder.tryEncode(parameters, key) ? key.toByteArray() : null;
    }

    private int computePartition(PackedParameters parameters) {
        key.reset();
        var _ = tryWriteValue(prefixValues[0], PARTITION_KEY_ORDER, parameters, key);
        return KeyCodec.partitionOfHash(KeyCodec.hash(key.array(), 0, key.size()), partitionCount);
    }

    private boolean tryWriteValue(KeyValue value, SortKey column, PackedParameters parameters, ByteWriter output) {
        byte[] row = parameters.bytes();
        int fieldOffset = 0;
        if (value.parameterIndex == COMPUTED) {
            field.reset();
            value.expression.writeField(NO_ROW, bindContext(parameters), field);
            ValueCosts.chargeEncodedRow(field.size());
            row = field.array();
        } else {
            fieldOffset = RowCodec.skipFields(row, 0, value.parameterIndex);
        }
        if (RowCodec.isNull(row, fieldOffset)) {
            return false;
        }
        KeyCodec.writeField(output, row, fieldOffset, column.descending(), column.nullsFirst());
        return true;
    }

    private BoundEncoder.ValueWriter<PackedParameters> compileBound(List<Expression> expressions) {
        KeyValue[] values = compileValues(expressions);
        return (index, column, parameters, output) -> tryWriteValue(values[index], column, parameters, output);
    }

    private static KeyValue[] compileValues(List<Expression> expressions) {
        return expressions.stream().map(KeyValue::compile).toArray(KeyValue[]::new);
    }
}
