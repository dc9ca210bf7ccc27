package io.lockstep.shard.execution;

import io.lockstep.sql.SqlError;
import io.lockstep.storage.ByteKey;
import java.util.function.Supplier;

/**
 * A row on another shard that must exist, and whose insertion a cut must cover, before the transaction commits.
 *
 * @param violation creates the error for the case that it does not exist
 */
public record RemoteReference(int statementIndex, int shardId, ByteKey storageKey, Supplier<SqlError> violation) {}
