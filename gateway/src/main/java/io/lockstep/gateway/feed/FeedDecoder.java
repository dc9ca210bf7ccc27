package io.lockstep.gateway.feed;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableList;
import io.lockstep.protocol.cluster.DataflowDefinition;
import io.lockstep.protocol.layout.IndexLayout;
import io.lockstep.protocol.stream.ChangeFormat;
import io.lockstep.protocol.stream.ChangeReader;
import io.lockstep.protocol.stream.Frame;
import io.lockstep.sql.SqlError;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.catalog.Catalog;
import io.lockstep.sql.expression.Evaluator;
import io.lockstep.sql.expression.Expression;
import io.lockstep.sql.expression.ExpressionCompiler;
import io.lockstep.sql.expression.ExpressionFactory;
import io.lockstep.sql.function.EvaluationContext;
import io.lockstep.sql.function.PortableContext;
import io.lockstep.sql.plan.FeedPlan;
import io.lockstep.sql.plan.Plans;
import io.lockstep.sql.plan.ResultColumn;
import io.lockstep.sql.type.SqlType;
import io.lockstep.sql.type.ValueCosts;
import io.lockstep.storage.PackedRows;
import io.lockstep.storage.RowCodec;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Turns the frames of a feed's dataflow into rows of cut, change in multiplicity, and the relation's columns. */
final class FeedDecoder {
    static final ImmutableList<ResultColumn> LEADING_COLUMNS = ImmutableList.of(
            ResultColumn.of("lockstep_cut", SqlType.BIGINT), ResultColumn.of("lockstep_diff", SqlType.BIGINT));

    /** The columns after the leading ones: those of a single relation, or else the name of a relation and its row as JSON. */
    record RowFormat(List<ResultColumn> columns, UnaryOperator<Object[]> converter) {
        static RowFormat create(FeedPlan feed, Catalog catalog, ZoneId timeZone) {
            if (feed.relations().size() == 1) {
                return new RowFormat(feed.relations().getFirst().columns(), UnaryOperator.identity());
            }
            EvaluationContext context = new PortableContext(new Object[0], 0, timeZone.getId());
            ExpressionFactory factory = new ExpressionFactory(context, catalog, (_, _) -> {});
            List<Expression> planColumns = Plans.getColumnReferences(feed.plan());
            List<Evaluator[]> outputs = new ArrayList<>();
            for (FeedPlan.Relation relation : feed.relations()) {
                List<Expression> members = new ArrayList<>();
                for (int i = 0; i < relation.columns().size(); i++) {
                    members.add(new Expression.Literal(relation.columns().get(i).name(), SqlType.TEXT));
                    members.add(planColumns.get(relation.planColumns().get(i)));
                }
                outputs.add(ExpressionCompiler.compileAll(List.of(
                        new Expression.Literal(relation.name(), SqlType.TEXT),
                        factory.createCall("lockstep.json_build_row", members))));
            }
            return new RowFormat(
                    List.of(
                            ResultColumn.of("lockstep_relation", SqlType.TEXT),
                            ResultColumn.of("lockstep_row", SqlType.JSON)),
                    row -> Evaluator.evaluateAll(outputs.get(Math.toIntExact((long) row[0])), row, context));
        }
    }

    private final int[] spineColumns;
    private final RowFormat format;
    private @Nullable SqlError lastError;
    private long errorRowCount;

    FeedDecoder(DataflowDefinition definition, RowFormat format) {
        this.format = format;
        IndexLayout layout = definition.planLayout();
        spineColumns = layout.outputs().stream()
                .mapToInt(output -> ((Expression.Column) output).index())
                .toArray();
    }

    /** Returns the changes of {@code frame}. It is metered, and may run off the loop. */
    List<Object[]> decodeRows(Frame frame) {
        List<Object[]> rows = new ArrayList<>();
        for (ChangeReader change = new ChangeReader(frame.payload()); change.next(); ) {
            if (change.channel() != ChangeFormat.ERROR_CHANNEL) {
                ValueCosts.chargeEncodedRow(change.valueLength());
                PackedRows.chargeDecimalParsing(change.payload(), change.valueOffset(), change.valueLength());
                Object[] spineRow = RowCodec.decode(change.payload(), change.valueOffset(), change.valueLength());
                Object[] values = format.converter.apply(Arrays.stream(spineColumns)
                        .mapToObj(column -> spineRow[column])
                        .toArray());
                Object[] row = createRow(frame.cut(), change.weight());
                System.arraycopy(values, 0, row, LEADING_COLUMNS.size(), values.length);
                rows.add(row);
            }
        }
        return rows;
    }

    /** Counts the error rows of the next frame, and throws if it completes a cut that has one. */
    void checkErrorRows(Frame frame) {
        for (ChangeReader change = new ChangeReader(frame.payload()); change.next(); ) {
            if (change.channel() == ChangeFormat.ERROR_CHANNEL) {
                errorRowCount += change.weight();
                lastError = change.weight() > 0 || lastError == null
                        ? ChangeFormat.ERROR_CODEC.decode(change.copyValue())
                        : lastError;
            }
        }
        // The count is negative if the subscriber has resumed at a cut with an error, which no feed has reported.
        if (frame.isLast() && errorRowCount != 0) {
            throw new SqlException(requireNonNull(lastError));
        }
    }

    Object[] createProgressRow(long cut) {
        return createRow(cut, 0);
    }

    private Object[] createRow(long cut, long diff) {
        return Arrays.copyOf(new Object[] {cut, diff}, LEADING_COLUMNS.size() + format.columns.size());
    }
}
