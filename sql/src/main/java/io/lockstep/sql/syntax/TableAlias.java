package io.lockstep.sql.syntax;

import java.util.List;

/** A name for a relation, and for none or more of its leading columns. */
public record TableAlias(String name, List<String> columnNames) {}
