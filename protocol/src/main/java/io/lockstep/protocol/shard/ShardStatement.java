package io.lockstep.protocol.shard;

import org.jspecify.annotations.Nullable;

/**
 * One execution of a plan.
 *
 * @param rows if present, {@link io.lockstep.storage.PackedRows}: the write runs once per row, as one statement, with
 *     {@code parameters} followed by that row as its parameters
 */
public record ShardStatement(ShardPlan plan, @Nullable Object[] parameters, byte @Nullable [] rows) {
    public ShardStatement(ShardPlan plan, @Nullable Object[] parameters) {
        this(plan, parameters, null);
    }
}
