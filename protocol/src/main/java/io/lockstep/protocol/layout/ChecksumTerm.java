package io.lockstep.protocol.layout;

import io.lockstep.protocol.stream.ChangeFormat;
import io.lockstep.sql.expression.Expression;
import io.lockstep.sql.function.AggregateFunction;
import io.lockstep.sql.plan.AggregateCall;
import io.lockstep.sql.plan.Plan;
import io.lockstep.sql.plan.ScanQuery;
import io.lockstep.sql.type.SqlType;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A spine or lookup whose checksum is a sum over the rows of one table, so that a row image gives its change without any state.
 * A stored row adds the hash of its <em>identifying</em> columns, which for an aggregate are the group keys, times a combination of
 * its <em>additive</em> columns, which are counts and sums of integers. See journal/design/table-checksums.md.
 *
 * @param channel the {@link ChangeFormat} channel of the stored rows
 * @param keyColumnCount the leading columns that a lookup stores as its key; they are all identifying
 * @param partitionColumn the identifying column that selects the view partition, or {@link #ALL_PARTITIONS}
 * @param source outputs the identifying columns of a table row, and then its {@link Summand}s as pairs
 */
public record ChecksumTerm(
        int channel,
        int keyColumnCount,
        int partitionColumn,
        List<Integer> identifyingColumns,
        List<Summand> summands,
        ScanQuery source) {
    public static final int ALL_PARTITIONS = -1;

    private static final int UNKNOWN_PARTITION = -2;
    private static final Expression ONE = new Expression.Literal(1L, SqlType.BIGINT);

    /** An additive column. A row adds its argument, or 1 to a count, if its filter is true and that argument is not null. */
    public record Summand(int column, boolean isCount) {}

    /** Returns the terms of the parts of {@code layout} that have one. */
    public static List<ChecksumTerm> listTerms(IndexLayout layout, int viewPartitionCount) {
        int leadingColumn = viewPartitionCount == 1
                ? ALL_PARTITIONS
                : layout.keys().isEmpty()
                        ? UNKNOWN_PARTITION
                        : layout.keys().getFirst().column();
        List<@Nullable ChecksumTerm> terms = new ArrayList<>();
        terms.add(findTerm(layout.spine(), ChangeFormat.SPINE_CHANNEL, 0, leadingColumn));
        for (int index = 0; index < layout.lookups().size(); index++) {
            IndexLayout.Lookup lookup = layout.lookups().get(index);
            if (lookup.source() != null) {
                continue;
            }
            int partitionColumn = switch (lookup.distribution()) {
                case REPLICATED -> ALL_PARTITIONS;
                case CO_PARTITIONED -> lookup.referenceColumns().indexOf(leadingColumn);
                case REFERENCED -> UNKNOWN_PARTITION;
            };
            terms.add(findTerm(
                    lookup.plan(),
                    ChangeFormat.FIRST_LOOKUP_CHANNEL + index,
                    lookup.referenceColumns().size(),
                    partitionColumn));
        }
        return terms.stream().filter(Objects::nonNull).toList();
    }

    private static @Nullable ChecksumTerm findTerm(Plan.Project plan, int channel, int keyCount, int partitionColumn) {
        Plan input = plan;
        while (input instanceof Plan.Project project) {
            input = project.input();
        }
        List<Integer> identifyingColumns = new ArrayList<>();
        List<Summand> summands = new ArrayList<>();
        Plan rows = plan;
        if (input instanceof Plan.Aggregate aggregate) {
            rows = projectAggregateInput(plan, aggregate, identifyingColumns, summands);
        } else {
            identifyingColumns.addAll(listColumns(plan.expressions().size()));
        }
        ScanQuery source = ScanQuery.match(rows);
        boolean isLinear = source != null
                && source.scan() instanceof Plan.TableScan
                && source.limit() == null
                && source.offset() == null
                && (rows.equals(plan) || !summands.isEmpty())
                && identifyingColumns.containsAll(listColumns(keyCount))
                && (partitionColumn == ALL_PARTITIONS || identifyingColumns.contains(partitionColumn));
        return source != null && isLinear
                ? new ChecksumTerm(channel, keyCount, partitionColumn, identifyingColumns, summands, source)
                : null;
    }

    /** Adds the columns of {@code plan} that are group keys or additive aggregates, and returns what each input row gives them. */
    private static Plan projectAggregateInput(
            Plan.Project plan, Plan.Aggregate aggregate, List<Integer> identifyingColumns, List<Summand> summands) {
        List<Expression> outputs = new ArrayList<>();
        List<Expression> summandOutputs = new ArrayList<>();
        int groupKeyCount = aggregate.groupKeys().size();
        for (int column = 0; column < plan.expressions().size(); column++) {
            int origin = findOriginColumn(plan, column);
            if (origin >= groupKeyCount) {
                AggregateCall call = aggregate.aggregates().get(origin - groupKeyCount);
                if (isAdditive(call)) {
                    summands.add(new Summand(column, call.function() == AggregateFunction.COUNT));
                    summandOutputs.add(call.filter());
                    summandOutputs.add(
                            call.arguments().isEmpty() ? ONE : call.arguments().getFirst());
                }
            } else if (origin >= 0) {
                identifyingColumns.add(column);
                outputs.add(aggregate.groupKeys().get(origin));
            }
        }
        outputs.addAll(summandOutputs);
        return new Plan.Project(aggregate.input(), outputs);
    }

    /** Returns the column below all projections that {@code column} copies, or -1 if it is computed. */
    private static int findOriginColumn(Plan plan, int column) {
        if (!(plan instanceof Plan.Project project)) {
            return column;
        }
        return project.expressions().get(column) instanceof Expression.Column reference
                ? findOriginColumn(project.input(), reference.index())
                : -1;
    }

    private static boolean isAdditive(AggregateCall call) {
        return !call.isDistinct()
                && (call.function() == AggregateFunction.COUNT
                        || (call.function() == AggregateFunction.SUM
                                && call.arguments().getFirst().type().isInteger()));
    }

    private static List<Integer> listColumns(int count) {
        return IntStream.range(0, count).boxed().toList();
    }
}
