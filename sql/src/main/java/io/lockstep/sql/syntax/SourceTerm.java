package io.lockstep.sql.syntax;

/** An expression with its text, which the catalog stores. */
public record SourceTerm(Term term, String sql) {}
