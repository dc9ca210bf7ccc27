package io.lockstep.sql.catalog;

import io.lockstep.sql.expression.Expression;
import org.jspecify.annotations.Nullable;

/**
 * A CHECK constraint. A stored row violates it if the deterministic {@code condition} is false; null passes.
 *
 * @param source null for the constraints of releases up to 0.3.0
 */
public record CheckConstraint(
        String name, Expression condition, @Nullable ExpressionSource source) {}
