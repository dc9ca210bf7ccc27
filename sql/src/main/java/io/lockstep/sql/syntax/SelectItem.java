package io.lockstep.sql.syntax;

import org.jspecify.annotations.Nullable;

/** An item of a SELECT or RETURNING list. */
public record SelectItem(Term term, @Nullable String alias) {}
