package io.lockstep.audit.plan;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import io.lockstep.sql.expression.Expression;
import io.lockstep.sql.expression.Expressions;
import io.lockstep.sql.plan.Plan;
import io.lockstep.sql.plan.Plans;
import io.lockstep.sql.type.SqlType;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Rewrites a query to return the hashes of its rows. Each output column is hashed as soon as it has been read or computed,
 * so that joins and exchanges carry only their keys and one number per input.
 */
final class HashPushdown {
    /** A column of a node that becomes the column {@code position} of the query's result. */
    private record Output(int column, int position) {}

    /**
     * A node with the same number of rows as the original.
     *
     * @param keptColumns the new index of each column whose value was required
     * @param hashColumns the columns whose sum is the hash of the outputs
     */
    private record Rewritten(Plan plan, Map<Integer, Integer> keptColumns, List<Integer> hashColumns) {
        int getNewIndex(int column) {
            return requireNonNull(keptColumns.get(column));
        }

        Expression remapColumns(Expression expression) {
            return Expressions.remapColumns(expression, this::getNewIndex);
        }
    }

    private HashPushdown() {}

    /** Returns a plan whose rows have {@code keptColumns} of {@code query}, and then the hash sum of all its columns. */
    static Plan hashRows(Plan query, BitSet keptColumns) {
        List<Expression> columns = Plans.getColumnReferences(query);
        List<Output> outputs = Lists.transform(Plans.getOrdinals(columns.size()), column -> new Output(column, column));
        return addProjection(rewriteNode(query, keptColumns, outputs), columns, keptColumns, List.of())
                .plan();
    }

    private static Rewritten rewriteNode(Plan plan, BitSet kept, List<Output> outputs) {
        return switch (plan) {
            case Plan.Project project -> rewriteProjection(project, kept, outputs);
            case Plan.Join join -> rewriteJoin(join, kept, outputs);
            // A shard applies the filter of a scan, and need not send its columns.
            case Plan.Filter(Plan original, Expression predicate)
            when !(original instanceof Plan.TableScan) -> {
                Rewritten input = rewriteNode(original, addReferences(kept, List.of(predicate)), outputs);
                yield new Rewritten(
                        new Plan.Filter(input.plan(), input.remapColumns(predicate)),
                        input.keptColumns(),
                        input.hashColumns());
            }
            default -> {
                Map<Integer, Integer> identity = new HashMap<>();
                Plans.getOrdinals(plan.types().size()).forEach(column -> identity.put(column, column));
                Plan pruned = plan instanceof Plan.Aggregate aggregate ? pruneInput(aggregate) : plan;
                yield addProjection(
                        new Rewritten(pruned, identity, List.of()), Plans.getColumnReferences(plan), kept, outputs);
            }
        };
    }

    private static Rewritten rewriteProjection(Plan.Project project, BitSet kept, List<Output> outputs) {
        List<Expression> expressions = project.expressions();
        List<Expression> evaluated =
                new ArrayList<>(kept.stream().mapToObj(expressions::get).toList());
        List<Output> inputOutputs = new ArrayList<>();
        List<Output> computedOutputs = new ArrayList<>();
        for (Output output : outputs) {
            if (expressions.get(output.column()) instanceof Expression.Column column) {
                inputOutputs.add(new Output(column.index(), output.position()));
            } else {
                computedOutputs.add(output);
                evaluated.add(expressions.get(output.column()));
            }
        }
        Rewritten input = rewriteNode(project.input(), addReferences(new BitSet(), evaluated), inputOutputs);
        if (!evaluated.stream().allMatch(Expression.Column.class::isInstance)) {
            return addProjection(input, expressions, kept, computedOutputs);
        }
        Map<Integer, Integer> keptColumns = new HashMap<>();
        kept.stream()
                .forEach(column -> keptColumns.put(
                        column, input.getNewIndex(((Expression.Column) expressions.get(column)).index())));
        return new Rewritten(input.plan(), keptColumns, input.hashColumns());
    }

    /** The hash of a missing input of an outer join is null, which counts as 0, like each of its null columns. */
    private static Rewritten rewriteJoin(Plan.Join join, BitSet kept, List<Output> outputs) {
        int leftWidth = join.left().types().size();
        BitSet used = addReferences(kept, List.of(join.residual()));
        Rewritten left = rewriteNode(
                join.left(),
                addReferences(used.get(0, leftWidth), join.leftKeys()),
                outputs.stream().filter(output -> output.column() < leftWidth).toList());
        Rewritten right = rewriteNode(
                join.right(),
                addReferences(used.get(leftWidth, Math.max(leftWidth, used.length())), join.rightKeys()),
                outputs.stream()
                        .filter(output -> output.column() >= leftWidth)
                        .map(output -> new Output(output.column() - leftWidth, output.position()))
                        .toList());

        int newLeftWidth = left.plan().types().size();
        Map<Integer, Integer> keptColumns = new HashMap<>(left.keptColumns());
        right.keptColumns().forEach((column, index) -> keptColumns.put(leftWidth + column, newLeftWidth + index));
        List<Integer> hashColumns = new ArrayList<>(left.hashColumns());
        right.hashColumns().forEach(index -> hashColumns.add(newLeftWidth + index));
        Plan joined = new Plan.Join(
                join.kind(),
                left.plan(),
                right.plan(),
                Plans.mapAll(join.leftKeys(), left::remapColumns),
                Plans.mapAll(join.rightKeys(), right::remapColumns),
                new Rewritten(join, keptColumns, hashColumns).remapColumns(join.residual()));
        return new Rewritten(joined, keptColumns, hashColumns);
    }

    /** Computes the {@code expressions} that are {@code kept}, and one hash of the input's hashes and {@code outputs}. */
    private static Rewritten addProjection(
            Rewritten input, List<Expression> expressions, BitSet kept, List<Output> outputs) {
        List<Expression> columns = new ArrayList<>();
        Map<Integer, Integer> keptColumns = new HashMap<>();
        kept.stream().forEach(column -> {
            keptColumns.put(column, columns.size());
            columns.add(input.remapColumns(expressions.get(column)));
        });
        List<Integer> hashColumns = new ArrayList<>();
        if (!outputs.isEmpty() || !input.hashColumns().isEmpty()) {
            hashColumns.add(columns.size());
            columns.add(new Expression.HashSum(
                    outputs.stream()
                            .map(output -> input.remapColumns(expressions.get(output.column())))
                            .toList(),
                    outputs.stream().map(Output::position).toList(),
                    input.hashColumns().stream()
                            .<Expression>map(index -> new Expression.Column(index, SqlType.BIGINT))
                            .toList()));
        }
        return new Rewritten(new Plan.Project(input.plan(), columns), keptColumns, hashColumns);
    }

    /** Removes the input columns that only filters and joins below {@code aggregate} use. */
    private static Plan pruneInput(Plan.Aggregate aggregate) {
        if (aggregate.aggregates().stream().anyMatch(call -> !call.order().isEmpty())) {
            return aggregate;
        }
        Rewritten input =
                rewriteNode(aggregate.input(), addReferences(new BitSet(), Plans.getExpressions(aggregate)), List.of());
        return Plans.mapInputs(Plans.mapExpressions(aggregate, input::remapColumns), _ -> input.plan());
    }

    private static BitSet addReferences(BitSet columns, List<Expression> expressions) {
        return Expressions.addReferencedColumns((BitSet) columns.clone(), expressions);
    }
}
