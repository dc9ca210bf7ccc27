package io.lockstep.shard.execution;

import io.lockstep.sql.SqlError;
import io.lockstep.storage.ByteKey;
import java.util.function.Supplier;

/**
 * One of the {@link RemoteReferences}, in a form that outlives their execution.
 *
 * @param violation creates the error for the case that the row does not exist
 */
public record RemoteReference(
        int statementIndex, int shardId, ByteKey storageKey, byte[] cacheKey, Supplier<SqlError> violation) {}
