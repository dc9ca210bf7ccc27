package io.lockstep.sql.syntax;

import io.lockstep.sql.plan.WindowFrame;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The content of an OVER or WINDOW clause. {@code baseName} names the window that it extends. */
public record WindowSyntax(
        @Nullable String baseName,
        List<Term> partitionBy,
        List<SortItem> order,
        @Nullable Frame frame) {
    /** See {@link WindowFrame}. */
    public record Frame(WindowFrame.Unit unit, Bound start, Bound end, WindowFrame.Exclusion exclusion) {}

    public record Bound(
            WindowFrame.BoundKind kind, @Nullable Term offset) {}
}
