package io.lockstep.sql.plan;

import java.util.function.IntUnaryOperator;

/**
 * The rows of a partition that a window function reads for one row.
 *
 * @param rangeColumn in a {@code RANGE} frame with an offset, the sort key in the type of the bounds' columns; otherwise -1
 */
public record WindowFrame(Unit unit, Bound start, Bound end, Exclusion exclusion, int rangeColumn) {
    /** What an offset counts. */
    public enum Unit {
        ROWS,
        RANGE,
        GROUPS
    }

    /** The kinds of bounds, in the order of their positions. */
    public enum BoundKind {
        UNBOUNDED_PRECEDING,
        PRECEDING,
        CURRENT_ROW,
        FOLLOWING,
        UNBOUNDED_FOLLOWING
    }

    /** The {@code EXCLUDE} clause. */
    public enum Exclusion {
        NO_OTHERS,
        CURRENT_ROW,
        GROUP,
        TIES
    }

    /** {@code column} is the bigint offset or, in a {@code RANGE} frame, the sort key moved by it. It is -1 without an offset. */
    public record Bound(BoundKind kind, int column) {}

    WindowFrame remapColumns(IntUnaryOperator mapper) {
        IntUnaryOperator optional = column -> column < 0 ? column : mapper.applyAsInt(column);
        return new WindowFrame(
                unit,
                new Bound(start.kind, optional.applyAsInt(start.column)),
                new Bound(end.kind, optional.applyAsInt(end.column)),
                exclusion,
                optional.applyAsInt(rangeColumn));
    }
}
