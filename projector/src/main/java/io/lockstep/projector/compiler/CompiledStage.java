package io.lockstep.projector.compiler;

import io.lockstep.projector.operator.Operator;
import io.lockstep.projector.stage.StageOutput;
import java.util.function.Function;
import java.util.function.IntFunction;

/**
 * A stage of a dataflow, from which each replica creates its operators.
 *
 * @param depth the largest number of exchanges between a table and the stage
 * @param partitionCount the stage runs on the projector partitions below this number
 * @param routing gives the destinations of the stage's output on a partition
 */
public record CompiledStage(
        int index,
        int depth,
        int partitionCount,
        IntFunction<StageOutput.Routing> routing,
        Function<OperatorResources, Operator> factory) {}
