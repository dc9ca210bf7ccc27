package io.lockstep.shard.execution;

import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.sql.catalog.Table;
import io.lockstep.sql.expression.Expression;
import io.lockstep.sql.packed.PackedExpression;
import io.lockstep.sql.plan.WritePlan;
import io.lockstep.storage.PackedRow;
import java.util.ArrayList;
import java.util.List;

/** Computes a new row of a table from one expression per column. Immutable. */
final class RowBuilder {
    private final PackedExpression[] values;

    private RowBuilder(List<Expression> values) {
        this.values = PackedExpression.compileAll(values);
    }

    static RowBuilder forInsertion(List<Expression> values) {
        return new RowBuilder(values);
    }

    /** Copies the columns without an assignment from the start of the input row. */
    static RowBuilder forUpdate(Table table, List<WritePlan.Assignment> assignments) {
        List<Expression> values = new ArrayList<>();
        table.columns().forEach(column -> values.add(new Expression.Column(values.size(), column.type())));
        assignments.forEach(assignment -> values.set(assignment.column(), assignment.value()));
        return new RowBuilder(values);
    }

    /** Sets the fields of {@code target}, but not its key. */
    void buildRow(PackedRow input, StatementContext context, TableRow target) {
        ByteWriter output = target.startFields();
        for (PackedExpression value : values) {
            context.writeField(value, input, output);
            context.checkWrittenSize(SizeLimit.ROW, output.size());
        }
        target.finishFields();
    }
}
