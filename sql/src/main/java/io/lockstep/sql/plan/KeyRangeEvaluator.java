package io.lockstep.sql.plan;

import com.google.common.collect.Lists;
import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.SqlState;
import io.lockstep.sql.expression.Evaluator;
import io.lockstep.sql.expression.Expression;
import io.lockstep.sql.expression.ExpressionCompiler;
import io.lockstep.sql.function.EvaluationContext;
import io.lockstep.sql.type.ValueCosts;
import io.lockstep.storage.KeyCodec;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** A compiled {@link AccessPath}: computes its key ranges for one execution. Threads may share it. */
public final class KeyRangeEvaluator {
    private static final int MAX_RANGE_COUNT = 100_000;
    private static final Object[] NO_ROW = {};

    /** The encoding buffer, and the start and end of a range. */
    private static final int KEY_COPY_COUNT = 3;

    private final AccessPath path;
    private final Evaluator[] prefixValues;
    private final BoundEncoder<EvaluationContext> startEncoder;
    private final BoundEncoder<EvaluationContext> endEncoder;

    public KeyRangeEvaluator(AccessPath path) {
        this.path = path;
        prefixValues = ExpressionCompiler.compileAll(Lists.transform(path.prefix(), AccessPath.KeyValue::value));
        startEncoder = new BoundEncoder<>(path, true, KeyRangeEvaluator::compileBound);
        endEncoder = new BoundEncoder<>(path, false, KeyRangeEvaluator::compileBound);
    }

    /** Returns disjoint, non-empty ranges in the order in which to read them. A null key value selects nothing. */
    public List<KeyRange> evaluate(EvaluationContext context) {
        List<KeyRange> ranges = new ArrayList<>(1);
        collectRanges(0, KeyRange.ALL.start(), null, context, ranges);
        return path.isBackward() ? ranges.reversed() : ranges;
    }

    private void collectRanges(
            int depth, byte[] prefix, @Nullable Object partitionKey, EvaluationContext context, List<KeyRange> ranges) {
        if (depth == prefixValues.length) {
            addRange(prefix, partitionKey, context, ranges);
            return;
        }
        Object value = prefixValues[depth].evaluate(NO_ROW, context);
        if (value == null) {
            return;
        }
        for (Object element :
                path.prefix().get(depth).isList() ? sortDistinct((List<?>) value, depth) : List.of(value)) {
            collectRanges(
                    depth + 1,
                    appendValue(prefix, depth, element),
                    depth == 0 ? element : partitionKey,
                    context,
                    ranges);
        }
    }

    private Collection<Object> sortDistinct(List<?> values, int keyIndex) {
        ValueCosts.chargeSortedSet(values.size());
        TreeSet<Object> sorted = new TreeSet<>(ValueCosts::compareMetered);
        values.stream().filter(Objects::nonNull).forEach(sorted::add);
        return path.keys().get(keyIndex).descending() ? sorted.descendingSet() : sorted;
    }

    private void addRange(
            byte[] prefix, @Nullable Object partitionKey, EvaluationContext context, List<KeyRange> ranges) {
        byte[] start = encodeBound(startEncoder, prefix, context);
        byte[] end = encodeBound(endEncoder, prefix, context);
        if (start != null && end != null && Arrays.compareUnsigned(start, end) < 0) {
            if (ranges.size() == MAX_RANGE_COUNT) {
                throw new SqlException(
                        SqlState.PROGRAM_LIMIT_EXCEEDED,
                        "IN lists select more than " + MAX_RANGE_COUNT + " key ranges");
            }
            ranges.add(new KeyRange(partitionKey, start, end));
        }
    }

    private static BoundEncoder.ValueWriter<EvaluationContext> compileBound(List<Expression> expressions) {
        Evaluator[] evaluators = ExpressionCompiler.compileAll(expressions);
        return (index, column, context, key) -> {
            Object value = evaluators[index].evaluate(NO_ROW, context);
            if (value != null) {
                ValueCosts.chargeValue(value, KEY_COPY_COUNT);
                KeyCodec.writeValue(key, value, column.descending(), column.nullsFirst());
            }
            return value != null;
        };
    }

    private static byte @Nullable [] encodeBound(
            BoundEncoder<EvaluationContext> encoder, byte[] prefix, EvaluationContext context) {
        ByteWriter key = startKey(prefix);
        return encoder.tryEncode(context, key) ? key.toByteArray() : null;
    }

    private static ByteWriter startKey(byte[] prefix) {
        ValueCosts.chargeValue(prefix, KEY_COPY_COUNT);
        ByteWriter key = new ByteWriter(prefix.length + 16);
        key.writeBytes(prefix);
        return key;
    }

    private byte[] appendValue(byte[] prefix, int keyIndex, @Nullable Object value) {
        SortKey key = path.keys().get(keyIndex);
        ValueCosts.chargeValue(value, KEY_COPY_COUNT);
        ByteWriter output = startKey(prefix);
        KeyCodec.writeValue(output, value, key.descending(), key.nullsFirst());
        return output.toByteArray();
    }
}
