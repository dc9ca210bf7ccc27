package io.lockstep.projector.operator;

import com.google.common.collect.Lists;
import io.lockstep.protocol.layout.Grouping;
import io.lockstep.protocol.stream.ChangeFormat;
import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.sql.SqlError;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.expression.Expression;
import io.lockstep.sql.packed.PackedContext;
import io.lockstep.sql.plan.SortKey;
import io.lockstep.storage.PackedRow;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Computes the spine columns and passes them to a sink. If only a non-key column fails, the error row
 * keeps the index key, so that reads of other keys succeed.
 */
public final class SpineEncoder extends Operator {
    private final StepContext context;
    private final Operator input;
    private final Projection allColumns;

    /** Gives null for the other columns. */
    private final Projection keyColumns;

    /** The key columns in key order, which decides whose error a row reports. */
    private final Projection keys;

    private final BiConsumer<ByteWriter, PackedRow> keyWriter;
    private final boolean truncatesLongKeys;
    private final ToIntFunction<PackedRow> viewPartition;
    private final Consumer<EncodedChange> sink;
    private final EncodedChange change = new EncodedChange();

    private final RowBuffer spineRow;

    private final RowEvaluation<Outcome> evaluation;

    /** {@code columns} compute a spine row from a row of {@code input}, and {@code viewPartition} takes a spine row. */
    public SpineEncoder(
            StepContext context,
            Operator input,
            List<Expression> columns,
            List<SortKey> indexKeys,
            @Nullable Grouping grouping,
            boolean truncatesLongKeys,
            ToIntFunction<PackedRow> viewPartition,
            Consumer<EncodedChange> sink) {
        this.sink = sink;
        this.truncatesLongKeys = truncatesLongKeys;
        this.evaluation = new RowEvaluation<>(context, this::computeSpineRow);
        this.context = context;
        spineRow = new RowBuffer(context);
        this.input = input;
        this.viewPartition = viewPartition;
        List<Integer> keyIndexes = Lists.transform(indexKeys, SortKey::column);
        allColumns = Projection.compile(columns);
        keys = Projection.compile(Lists.transform(keyIndexes, columns::get));
        keyColumns = Projection.compile(IntStream.range(0, columns.size())
                .mapToObj(index -> keyIndexes.contains(index)
                        ? columns.get(index)
                        : new Expression.Literal(null, columns.get(index).type()))
                .toList());
        keyWriter = grouping == null
                ? new KeyEncoder(indexKeys)::writeKey
                : createKeyWriter(grouping, indexKeys, columns.size() - 1);
    }

    private static BiConsumer<ByteWriter, PackedRow> createKeyWriter(
            Grouping grouping, List<SortKey> indexKeys, int kindColumn) {
        List<Grouping.RowKind> kinds = List.of(Grouping.RowKind.values());
        List<byte[]> prefixes = kinds.stream()
                .map(kind -> kind == Grouping.RowKind.FLAT_ROW ? new byte[0] : kind.createKeyPrefix())
                .toList();
        List<KeyEncoder> encoders = kinds.stream()
                .map(kind -> new KeyEncoder(grouping.listStoredKeys(kind, indexKeys)))
                .toList();
        return (key, row) -> {
            int kind = (int) row.getLong(kindColumn);
            key.writeBytes(prefixes.get(kind));
            encoders.get(kind).writeKey(key, row);
        };
    }

    @Override
    public PollResult poll() {
        PollResult result;
        while ((result = evaluation.isPending() ? PollResult.CHANGE : input.poll()) == PollResult.CHANGE) {
            try {
                Outcome outcome = evaluation.tryEvaluate(input.row());
                if (outcome == null) {
                    return PollResult.PENDING;
                }
                sendRow(outcome.valueError());
            } catch (SqlException keyError) {
                context.emitError(keyError.error(), input.weight());
            }
        }
        spineRow.clear();
        change.trim();
        return result;
    }

    /** Throws the error of a key column. */
    private Outcome computeSpineRow(PackedRow inputRow, PackedContext scope) {
        try {
            allColumns.computeRow(inputRow, scope, spineRow, context);
            return Outcome.SUCCESS;
        } catch (SqlException e) {
            keys.computeRow(inputRow, scope, spineRow, context);
            keyColumns.computeRow(inputRow, scope, spineRow, context);
            return new Outcome(e.error());
        }
    }

    private void sendRow(@Nullable SqlError error) {
        PackedRow row = spineRow.row();
        context.checkValueSize("a row of the view", row.length());
        int partition = viewPartition.applyAsInt(row);
        change.reset(
                partition, error == null ? ChangeFormat.SPINE_CHANNEL : ChangeFormat.ERROR_CHANNEL, input.weight());
        keyWriter.accept(change.key(), row);
        if (change.key().size() > ChangeFormat.MAX_KEY_BYTES) {
            sendLongKeyError(partition);
            return;
        }
        if (error == null) {
            change.setValue(row.array(), row.offset(), row.length());
        } else {
            change.setValue(ChangeFormat.ERROR_CODEC.encode(error));
        }
        sink.accept(change);
    }

    /** The truncated key sorts next to the whole one, so reads of other ranges succeed. */
    private void sendLongKeyError(int partition) {
        if (!truncatesLongKeys) {
            context.emitLongKeyError(input.weight());
            return;
        }
        // A reset keeps the bytes of the key.
        change.reset(partition, ChangeFormat.ERROR_CHANNEL, input.weight());
        change.key().setSize(ChangeFormat.TRUNCATED_KEY_BYTES);
        change.setValue(ChangeFormat.ERROR_CODEC.encode(StepContext.KEY_TOO_LONG));
        sink.accept(change);
    }

    private record Outcome(@Nullable SqlError valueError) {
        static final Outcome SUCCESS = new Outcome(null);
    }
}
