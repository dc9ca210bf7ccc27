package io.lockstep.sql.expression;

import io.lockstep.sql.type.SqlType;
import java.util.List;

/** The converted arguments and the result type of an aggregate call. */
public record ResolvedAggregate(List<Expression> arguments, SqlType type) {}
