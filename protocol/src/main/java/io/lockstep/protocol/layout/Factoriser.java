package io.lockstep.protocol.layout;

import io.lockstep.protocol.layout.Factorisation.DeferredJoin;
import io.lockstep.sql.expression.Expression;
import io.lockstep.sql.expression.Expressions;
import io.lockstep.sql.plan.Plan;
import io.lockstep.sql.plan.Plans;
import io.lockstep.sql.plan.UniqueKeys;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Finds the joins of a plan that can be deferred to read time, so that a change of the joined row is one write. */
final class Factoriser {
    /** Inlining projections can grow an expression exponentially with the depth of views on views. */
    static final int MAX_EXPRESSION_NODES = 500;

    /** Bounds the work of a new index, which event loops repeat wherever it runs. */
    private static final int MAX_STEP_COUNT = 1000;

    /** A join may factorise its input twice, so a chain of joins takes exponential time without these results. */
    private final IdentityHashMap<Plan, Map<BitSet, Factorisation>> resultsByPlan = new IdentityHashMap<>();

    private final UniqueKeys uniqueKeys = new UniqueKeys();
    private final Fallibility fallibility;
    private long remainingStepCount;

    private Factoriser(Fallibility fallibility, long maxStepCount) {
        this.fallibility = fallibility;
        remainingStepCount = maxStepCount;
    }

    /** Returns a factorisation whose spine can evaluate {@code required}, which are expressions over {@code plan}. */
    static Factorisation factorise(Plan plan, List<Expression> required, Fallibility fallibility) {
        return new Factoriser(fallibility, Long.MAX_VALUE).factoriseFor(plan, new BitSet(), required);
    }

    /** Returns whether {@link #factorise} needs at most {@link #MAX_STEP_COUNT} repeated steps. */
    static boolean isTractable(Plan plan, List<Expression> required) {
        Factoriser factoriser = new Factoriser(Fallibility.CURRENT, MAX_STEP_COUNT);
        var _ = factoriser.factoriseFor(plan, new BitSet(), required);
        return factoriser.remainingStepCount >= 0;
    }

    private Factorisation factoriseFor(Plan plan, BitSet flatColumns, List<Expression> required) {
        if (remainingStepCount < 0) {
            return Factorisation.ofFlat(plan);
        }
        Map<BitSet, Factorisation> results = resultsByPlan.computeIfAbsent(plan, _ -> new HashMap<>());
        Factorisation result =
                results.computeIfAbsent(Expressions.addReferencedColumns(flatColumns, required), columns -> {
                    remainingStepCount -= results.isEmpty() ? 0 : 1;
                    return factoriseNode(plan, columns);
                });
        boolean isUsable = !result.joins().isEmpty()
                && result.columns().stream().allMatch(column -> countNodes(column) <= MAX_EXPRESSION_NODES)
                && canEvaluateAll(result, result.resolve(required));
        return isUsable ? result : Factorisation.ofFlat(plan);
    }

    private boolean canEvaluateAll(Factorisation factorisation, List<Expression> expressions) {
        return expressions.stream().allMatch(expression -> factorisation.canEvaluateOnSpine(expression, fallibility));
    }

    /** The output columns {@code flatColumns} of the result depend only on its spine. */
    private Factorisation factoriseNode(Plan plan, BitSet flatColumns) {
        return switch (plan) {
            case Plan.Project project -> {
                List<Expression> flatExpressions = flatColumns.stream()
                        .mapToObj(project.expressions()::get)
                        .toList();
                Factorisation input = factoriseFor(
                        project.input(), Expressions.addReferencedColumns(new BitSet(), flatExpressions), List.of());
                yield input.withColumns(input.resolve(project.expressions()));
            }
            case Plan.Filter filter -> {
                List<Expression> predicate = List.of(filter.predicate());
                Factorisation input = factoriseFor(filter.input(), flatColumns, predicate);
                yield new Factorisation(
                        Plans.addFilter(input.spine(), input.resolve(predicate)), input.joins(), input.columns());
            }
            case Plan.Join join when shouldSwap(join, uniqueKeys) -> factoriseNode(swapInputs(join), flatColumns);
            case Plan.Join join when join.kind() != Plan.JoinKind.FULL -> factoriseJoin(join, flatColumns);
            default -> Factorisation.ofFlat(plan);
        };
    }

    private Factorisation factoriseJoin(Plan.Join join, BitSet flatColumns) {
        int leftWidth = join.left().types().size();
        List<Expression> outputs = replaceRightKeys(join);
        BitSet flatInputs = Expressions.addReferencedColumns(
                new BitSet(), flatColumns.stream().mapToObj(outputs::get).toList());
        boolean isToUniqueKey = uniqueKeys.isUnique(join.right(), join.rightKeys());
        boolean canDefer = isToUniqueKey
                && flatInputs.nextSetBit(leftWidth) < 0
                && join.residual().equals(Expressions.TRUE)
                && (join.kind() == Plan.JoinKind.LEFT || !isSelective(join.right()));
        Factorisation result = canDefer ? deferJoin(join, flatInputs) : null;
        if (result == null) {
            result = joinIntoSpine(join, flatInputs);
            if (isToUniqueKey) {
                result = deferOtherRightColumns(
                        result, join, Expressions.addReferencedColumns(flatInputs, List.of(join.residual())));
            }
        }
        return result.withColumns(result.resolve(outputs));
    }

    private @Nullable Factorisation deferJoin(Plan.Join join, BitSet flatColumns) {
        Factorisation left = factoriseFor(join.left(), flatColumns, List.of());
        List<Expression> references = left.resolve(join.leftKeys());
        if (!canEvaluateAll(left, references) && !areColumnsOfOneSource(references)) {
            return null;
        }
        return left.addJoin(
                new DeferredJoin(join.right(), join.rightKeys(), references, join.kind() == Plan.JoinKind.INNER));
    }

    private Factorisation joinIntoSpine(Plan.Join join, BitSet flatColumns) {
        int leftWidth = join.left().types().size();
        BitSet leftFlatColumns = Expressions.addReferencedColumns(flatColumns, List.of(join.residual()))
                .get(0, leftWidth);
        Factorisation left = factoriseFor(join.left(), leftFlatColumns, join.leftKeys());
        List<Expression> columns = new ArrayList<>(left.columns());
        columns.addAll(shiftColumns(
                Plans.getColumnReferences(join.right()), left.spine().types().size()));
        Expression residual = Expressions.substituteColumns(join.residual(), columns);
        if (!left.canEvaluateOnSpine(residual, fallibility)) {
            return Factorisation.ofFlat(join);
        }
        Plan spine = new Plan.Join(
                join.kind(), left.spine(), join.right(), left.resolve(join.leftKeys()), join.rightKeys(), residual);
        return new Factorisation(spine, left.joins(), columns);
    }

    /** Reads the right columns that need not be flat from a lookup, so that changing them causes no fan-out. */
    private static Factorisation deferOtherRightColumns(Factorisation joined, Plan.Join join, BitSet flatColumns) {
        int leftWidth = join.left().types().size();
        int width = join.types().size();
        List<Expression> rightKeys = shiftColumns(join.rightKeys(), leftWidth);
        if (rightKeys.isEmpty() || !rightKeys.stream().allMatch(Expression.Column.class::isInstance)) {
            return joined;
        }
        BitSet spineColumns = Expressions.addReferencedColumns(flatColumns, rightKeys);
        Factorisation result =
                joined.addJoin(new DeferredJoin(join.right(), join.rightKeys(), joined.resolve(rightKeys), false));
        return result.withColumns(IntStream.range(0, width)
                .mapToObj(i -> result.columns().get(i < leftWidth || spineColumns.get(i) ? i : width + i - leftWidth))
                .toList());
    }

    /** Returns the output columns of {@code join}, with each right key replaced by an identical left key. */
    private static List<Expression> replaceRightKeys(Plan.Join join) {
        List<Expression> outputs = new ArrayList<>(Plans.getColumnReferences(join));
        for (int i = 0; i < join.leftKeys().size() && join.kind() == Plan.JoinKind.INNER; i++) {
            if (join.leftKeys().get(i) instanceof Expression.Column left
                    && join.rightKeys().get(i) instanceof Expression.Column right
                    && left.type().equals(right.type())
                    && left.type().hasUniqueRepresentation()) {
                outputs.set(join.left().types().size() + right.index(), left);
            }
        }
        return outputs;
    }

    /** A filtered inner lookup would make a read skip an unbounded number of spine rows. */
    static boolean isSelective(Plan plan) {
        return switch (plan) {
            case Plan.Filter _, Plan.Limit _ -> true;
            case Plan.Project _, Plan.Join _ -> Plans.getInputs(plan).stream().anyMatch(Factoriser::isSelective);
            default -> false;
        };
    }

    /** Returns whether the left input of {@code join} is the one that can become a lookup. */
    static boolean shouldSwap(Plan.Join join, UniqueKeys uniqueKeys) {
        return join.kind() == Plan.JoinKind.INNER
                && !uniqueKeys.isUnique(join.right(), join.rightKeys())
                && uniqueKeys.isUnique(join.left(), join.leftKeys());
    }

    static Plan swapInputs(Plan.Join join) {
        int leftWidth = join.left().types().size();
        int rightWidth = join.right().types().size();
        List<Expression> outputs = Plans.getColumnReferences(join).stream()
                .map(column -> Expressions.remapColumns(column, i -> i < leftWidth ? i + rightWidth : i - leftWidth))
                .toList();
        Expression residual = Expressions.substituteColumns(join.residual(), outputs);
        return new Plan.Project(
                new Plan.Join(join.kind(), join.right(), join.left(), join.rightKeys(), join.leftKeys(), residual),
                outputs);
    }

    private static boolean areColumnsOfOneSource(List<Expression> references) {
        return references.stream().allMatch(Expression.Column.class::isInstance)
                && references.stream()
                                .map(column -> Factorisation.getJoinIndex(((Expression.Column) column).index()))
                                .distinct()
                                .count()
                        == 1;
    }

    private static List<Expression> shiftColumns(List<Expression> expressions, int offset) {
        return expressions.stream()
                .map(expression -> Expressions.remapColumns(expression, i -> i + offset))
                .toList();
    }

    private static int countNodes(Expression expression) {
        return 1
                + Expressions.getChildren(expression).stream()
                        .mapToInt(Factoriser::countNodes)
                        .sum();
    }
}
