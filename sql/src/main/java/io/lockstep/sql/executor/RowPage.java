package io.lockstep.sql.executor;

import java.util.List;

/** Consecutive rows of a {@link RowSource}. Any page may be empty. */
public record RowPage(List<Object[]> rows, boolean isLast) {}
