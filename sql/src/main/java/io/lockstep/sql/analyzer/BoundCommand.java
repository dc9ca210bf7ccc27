package io.lockstep.sql.analyzer;

import io.lockstep.sql.plan.Command;
import io.lockstep.sql.plan.ResultColumn;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A command and its result columns, which are null if it returns no rows. */
record BoundCommand(Command command, @Nullable List<ResultColumn> columns) {
    static BoundCommand withoutRows(Command command) {
        return new BoundCommand(command, null);
    }
}
