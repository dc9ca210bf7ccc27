package io.lockstep.sql.catalog;

import java.util.Map;

/**
 * The text of a check or a default, and what its names meant when it was written. It survives renamings, so that a later
 * release can bind the expression again.
 */
public record ExpressionSource(
        String sql,
        String tableName,
        Map<Integer, String> columnNamesByOrdinal,
        Map<Integer, String> relationNamesById) {}
