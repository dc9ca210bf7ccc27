package io.lockstep.gateway.write;

import io.lockstep.sql.expression.Expression;
import io.lockstep.sql.expression.Expressions;
import io.lockstep.sql.packed.MeteredRows;
import io.lockstep.sql.plan.WritePlan;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;

/**
 * The parameters of a statement that its write plan reads. Those that only its source reads, such as the values of a
 * multi-row INSERT, would otherwise travel with every call and batch.
 *
 * @param parameterCount the number of the statement's parameters, which precede those of a source row
 */
record UsedParameters(int parameterCount, List<Integer> indexes) {
    static UsedParameters findUsedParameters(WritePlan plan, int parameterCount) {
        BitSet indexes = new BitSet();
        var _ = plan.mapExpressions(root -> Expressions.rewrite(root, node -> {
            if (node instanceof Expression.Parameter parameter && parameter.index() < parameterCount) {
                indexes.set(parameter.index());
            }
            return node;
        }));
        return new UsedParameters(parameterCount, indexes.stream().boxed().toList());
    }

    /** Returns the form of {@code plan} that takes the result of {@link #encodeValues}, followed by a source row. */
    WritePlan renumberParameters(WritePlan plan) {
        if (indexes.size() == parameterCount) {
            return plan;
        }
        return plan.mapExpressions(root -> Expressions.rewrite(
                root,
                node -> node instanceof Expression.Parameter parameter
                        ? new Expression.Parameter(mapIndex(parameter.index()), parameter.type())
                        : node));
    }

    /** Packs the used ones among the statement's {@code parameters}, and charges the work meter. */
    byte[] encodeValues(Object[] parameters) {
        return MeteredRows.encodeRow(
                indexes.stream().map(index -> parameters[index]).toArray());
    }

    private int mapIndex(int index) {
        return index < parameterCount
                ? Collections.binarySearch(indexes, index)
                : index - parameterCount + indexes.size();
    }
}
