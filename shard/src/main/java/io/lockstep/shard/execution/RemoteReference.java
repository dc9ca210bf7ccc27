package io.lockstep.shard.execution;

import io.lockstep.sql.SqlError;
import io.lockstep.sql.catalog.Table;
import io.lockstep.storage.ByteKey;
import java.util.function.Supplier;

/**
 * A row on another shard that must exist, and whose insertion a cut must cover, before the transaction commits.
 *
 * @param child the table that holds the reference
 * @param violation creates the error for the case that it does not exist
 */
public record RemoteReference(
        int statementIndex, Table child, int shardId, ByteKey storageKey, Supplier<SqlError> violation) {}
