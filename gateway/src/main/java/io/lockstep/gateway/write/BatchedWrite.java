package io.lockstep.gateway.write;

import io.lockstep.gateway.transaction.ShardCall;
import io.lockstep.protocol.shard.ShardPlan;
import io.lockstep.sql.catalog.Catalog;

/** What a {@link BatchQueue} runs for each row. */
interface BatchedWrite extends ShardCall.Replanner {
    ShardPlan shardPlan();

    /** Like {@link #replan}, for rows that were read under the old plan, so that its names must keep their meaning. */
    ShardPlan replanRemainingRows(Catalog catalog);

    /** Returns the tables that it references under other shard key values. */
    int[] getRemoteParentIds();
}
