package io.lockstep.projector.compiler;

import io.lockstep.projector.operator.EncodedChange;
import io.lockstep.projector.operator.Operator;
import io.lockstep.projector.operator.StepContext;
import io.lockstep.projector.state.StageState;
import io.lockstep.sql.catalog.Table;
import java.util.function.Consumer;

/** What one replica of a stage provides when its operators are created. */
public interface OperatorResources {
    int partition();

    StepContext context();

    StageState state();

    /** Returns a source whose column i is the table's column {@code columns[i]}, or null if that is negative. */
    Operator openTable(Table table, int[] columns);

    Operator openExchange(int producerStage, int columnCount);

    /** Returns an operator that passes the view changes of {@code producerStage} to {@code sink}. */
    Operator openRelay(int producerStage, Consumer<EncodedChange> sink);

    /** Returns the sink that appends to the stage's output. */
    Consumer<EncodedChange> viewOutput();
}
