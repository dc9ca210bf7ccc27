package io.lockstep.projector.compiler;

import io.lockstep.projector.operator.EncodedChange;
import io.lockstep.projector.operator.Operator;
import io.lockstep.projector.operator.StepContext;
import io.lockstep.projector.state.StageState;
import io.lockstep.sql.catalog.Table;
import java.util.function.Consumer;
import java.util.function.Function;

/** What one replica of a stage provides when its operators are created. */
public interface OperatorResources {
    int partition();

    StepContext context();

    StageState state();

    /** Returns a source of the stored rows of {@code table}, in which only {@code usedColumns} may be read. */
    Operator openTable(Table table, int[] usedColumns);

    Operator openExchange(int producerStage);

    /** Returns an operator that passes the view changes of {@code producerStage} to {@code sink}. */
    Operator openRelay(int producerStage, Consumer<EncodedChange> sink);

    /** Returns an operator that passes the changes of {@code inputFactory}'s to {@code sink}, in the initial step by index key. */
    Operator sortInitialChanges(Function<Consumer<EncodedChange>, Operator> inputFactory, Consumer<EncodedChange> sink);

    /** Returns the sink that appends to the stage's output. */
    Consumer<EncodedChange> viewOutput();
}
