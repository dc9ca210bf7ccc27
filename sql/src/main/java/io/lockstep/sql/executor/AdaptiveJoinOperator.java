package io.lockstep.sql.executor;

import io.lockstep.runtime.TuningConfig;
import io.lockstep.sql.expression.Expression;
import io.lockstep.sql.plan.FilterPushdown;
import io.lockstep.sql.plan.Plan;
import io.lockstep.sql.plan.Plans;
import io.lockstep.sql.plan.ScanQuery;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.BinaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Chooses how to read the inputs of a join while it runs, since there are no statistics. If one input turns out to be
 * small, its keys become a filter on the other, whose scans can then read key ranges instead of a whole relation.
 */
final class AdaptiveJoinOperator implements Operator {
    private final Plan.Join plan;
    private final InputFactory inputs;
    private final BinaryOperator<Operator> joiner;
    private final ExecutionTask task;
    private final TuningConfig tuning;
    private final PrefetchOperator left;
    private @Nullable PrefetchOperator right;
    private @Nullable Operator output;

    /** Creates an operator whose rows have the layout of {@link JoinInput#of}. */
    @FunctionalInterface
    interface InputFactory {
        Operator createInput(Plan input, List<Expression> keys);
    }

    AdaptiveJoinOperator(Plan.Join plan, InputFactory inputs, BinaryOperator<Operator> joiner, ExecutionTask task) {
        this.plan = plan;
        this.inputs = inputs;
        this.joiner = joiner;
        this.task = task;
        this.tuning = task.tuning();
        this.left =
                new PrefetchOperator(task, inputs.createInput(plan.left(), plan.leftKeys()), tuning.keyListLength());
    }

    static boolean isApplicable(Plan.Join plan) {
        return plan.kind() != Plan.JoinKind.FULL
                && !plan.leftKeys().isEmpty()
                && !Plans.getScans(plan).stream().allMatch(Plan.SystemScan.class::isInstance);
    }

    @Override
    public Object @Nullable [] nextRow() {
        if (output == null) {
            output = createJoin();
        }
        return output.nextRow();
    }

    private Operator createJoin() {
        if (left.prefetchAll()) {
            return joiner.apply(
                    left,
                    createFilteredInput(
                            plan.right(), plan.rightKeys(), left, JoinInput.of(plan.left(), plan.leftKeys())));
        }
        if (right == null) {
            right = new PrefetchOperator(
                    task, inputs.createInput(plan.right(), plan.rightKeys()), tuning.keyListLength());
        }
        if (plan.kind() == Plan.JoinKind.INNER && right.prefetchAll() && isRepeatable(plan.left())) {
            left.close();
            return joiner.apply(
                    createFilteredInput(
                            plan.left(), plan.leftKeys(), right, JoinInput.of(plan.right(), plan.rightKeys())),
                    right);
        }
        return joiner.apply(left, right);
    }

    /** Returns whether starting {@code input} again costs little and has no side effect. */
    private static boolean isRepeatable(Plan input) {
        ScanQuery query = ScanQuery.match(input);
        return query != null && query.order().isEmpty() && !query.isVolatile();
    }

    private Operator createFilteredInput(
            Plan input, List<Expression> keys, PrefetchOperator otherRows, JoinInput otherInput) {
        List<Expression> conjuncts = new ArrayList<>();

        for (int i = 0; i < keys.size(); i++) {

            List<?> values = otherRows.collectValues(otherInput.keyColumns()[i]);
            if (keys.get(i) instanceof Expression.Column
                    && KeyLists.isListable(keys.get(i).type())
                    && values.size() <= KeyLists.computeMaxLength(input, conjuncts, tuning)) {
                conjuncts.add(KeyLists.createKeyList(keys.get(i), values));
            }
        }
        return inputs.createInput(FilterPushdown.push(input, conjuncts), keys);
    }

    @Override
    public void close() {
        // The output closes its inputs. Closing them twice would take exponential time in a chain of joins.
        (output != null ? Stream.of(output) : Stream.of(left, right))
                .filter(Objects::nonNull)
                .forEach(Operator::close);
    }
}
