package io.lockstep.shard.leader;

import io.lockstep.runtime.async.LoopFuture;
import io.lockstep.shard.execution.PlanSchema;
import io.lockstep.shard.execution.TableSet;
import io.lockstep.shard.state.PrepareRecord;
import io.lockstep.sql.catalog.Catalog;
import io.lockstep.storage.ByteKey;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** A prepare entry in a leader's log that has no resolve entry yet. */
final class PreparedTransaction {
    final long index;
    final PrepareRecord record;
    final List<LockClaim> claims;

    /** The definitions under which its statements ran, or null if another leader ran them. */
    private final @Nullable List<PlanSchema> schemas;

    /** The shard key values that its rows leave, or null if another leader ran its statements. */
    final long @Nullable [] moveSources;

    /** Each completes with whether the entry has committed. */
    final Set<LoopFuture<Boolean>> resolutionWaiters = new LinkedHashSet<>(0);

    /** Set once the home has reported the commit, or the entry is resolved as committed. */
    boolean isCommitted;

    boolean isResolved;
    boolean hasPeriodicQuery;
    int tickCount;

    /** Built by the first read. */
    private @Nullable NavigableMap<byte[], TableSet> tablesByShardKey;

    PreparedTransaction(
            long index,
            PrepareRecord record,
            List<LockClaim> claims,
            @Nullable List<PlanSchema> schemas,
            long @Nullable [] moveSources) {
        this.moveSources = moveSources;
        this.schemas = schemas;
        this.index = index;
        this.record = record;
        this.claims = claims;
    }

    /** Returns whether its statements might not be valid at {@code version}, as far as {@code catalog} shows. */
    boolean isOutdatedAt(long version, Catalog catalog) {
        return record.catalogVersion() < version
                && (schemas == null || !schemas.stream().allMatch(schema -> schema.isValidAt(version, catalog)));
    }

    /** Returns the tables that are locked under the shard key value with which {@code key} starts. */
    TableSet getLockedTables(byte[] key) {
        if (tablesByShardKey == null) {
            tablesByShardKey = new TreeMap<>(Arrays::compareUnsigned);
            for (LockClaim claim : claims) {
                for (ByteKey shardKey : claim.keys) {
                    tablesByShardKey.merge(shardKey.bytes(), claim.heldTables, TableSet::union);
                }
            }
        }
        // The encoding of a value is never the prefix of another.
        Map.Entry<byte[], TableSet> floor = tablesByShardKey.floorEntry(key);
        int length = floor == null ? 0 : floor.getKey().length;
        return floor != null && length <= key.length && Arrays.equals(floor.getKey(), 0, length, key, 0, length)
                ? floor.getValue()
                : TableSet.EMPTY;
    }
}
