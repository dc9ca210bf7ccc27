package io.lockstep.sql.catalog;

import io.lockstep.sql.expression.Expression;

/** A CHECK constraint. A stored row violates it if the deterministic {@code condition} is false; null passes. */
public record CheckConstraint(String name, Expression condition) {}
