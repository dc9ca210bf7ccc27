package io.lockstep.sql.plan;

import io.lockstep.sql.catalog.Grant;
import io.lockstep.sql.type.SqlType;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An analyzed statement. It is valid for the catalog version that it was bound under.
 *
 * @param tag the command tag without row counts, such as {@code INSERT} or {@code CREATE TABLE}
 * @param columns the result columns; null if the statement returns no rows or the session decides (SHOW, FETCH, EXECUTE)
 * @param treatsParametersAsLiterals whether it is equivalent to the statement that has a literal for each parameter
 * @param requiredGrants what the user must be allowed to do with the relations that the statement names
 * @param lockingQueries the queries with FOR UPDATE whose results the command reads. Each follows those that it reads
 */
public record BoundStatement(
        Command command,
        String tag,
        List<SqlType> parameterTypes,
        @Nullable List<ResultColumn> columns,
        boolean treatsParametersAsLiterals,
        List<Grant> requiredGrants,
        List<LockingQuery> lockingQueries) {}
