package io.lockstep.shard.execution;

import io.lockstep.protocol.shard.ConstraintPlan;
import io.lockstep.protocol.shard.Fence;
import io.lockstep.storage.PackedRows;
import java.util.List;

/** Runs the kinds of {@link ConstraintPlan}. */
final class ConstraintRunners {
    private ConstraintRunners() {}

    static CompiledPlan.Runner create(CompiledTable table, ConstraintPlan plan) {
        return switch (plan) {
            case ConstraintPlan.IndexEntries entries -> new GlobalIndexRunner(table.definition(), entries);
            case ConstraintPlan.FenceKeys _ ->
                (call, context) -> context.execution()
                        .addFence(new Fence(
                                table.definition().storageId(),
                                call.rows() == null ? null : List.copyOf(PackedRows.splitLazily(call.rows()))));
            case ConstraintPlan.CheckReferences check ->
                (_, context) -> table.outgoingReferences().stream()
                        .filter(reference ->
                                check.keyName().equals(reference.definition().name()))
                        .forEach(context.execution().rowWriter()::checkWrittenChildren);
            // It reads the leader's memory, so the event loop evaluates it after the run.
            case ConstraintPlan.CheckMoves _ -> (_, _) -> {};
        };
    }
}
