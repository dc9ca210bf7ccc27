package io.lockstep.protocol.shard;

import io.lockstep.storage.RowCodec;
import org.jspecify.annotations.Nullable;

/** One execution of a plan. A subclass may add its own state, and may change this one's between requests. */
public class ShardStatement {

    protected ShardPlan plan;
    protected byte @Nullable [] rows;
    private byte @Nullable [] shardKey;
    private final byte[] parameters;
    private final boolean isPartial;

    /**
     * Creates an execution from packed values.
     *
     * @param parameters one {@link RowCodec} row
     * @param rows if present, {@link io.lockstep.storage.PackedRows}: the write runs once per row, as one statement, with
     *     {@code parameters} followed by that row as its parameters
     * @param isPartial whether the transaction's next execution continues the same SQL statement, whose referential
     *     actions and checks wait for its last part
     */
    public ShardStatement(ShardPlan plan, byte[] parameters, byte @Nullable [] rows, boolean isPartial) {
        this.plan = plan;
        this.parameters = parameters;
        this.rows = rows;
        this.isPartial = isPartial;
    }

    public ShardStatement(ShardPlan plan, @Nullable Object[] parameters) {
        this(plan, RowCodec.encode(parameters), null, false);
    }

    public final ShardPlan plan() {
        return plan;
    }

    public final long countPackedBytes() {
        return (long) parameters.length + (rows == null ? 0 : rows.length);
    }

    /** Names the value that a query reads, in a transaction that has several. A write computes its own. */
    public final void setShardKey(byte[] key) {
        shardKey = key;
    }

    final byte @Nullable [] shardKey() {
        return shardKey;
    }

    final byte[] parameters() {
        return parameters;
    }

    final byte @Nullable [] rows() {
        return rows;
    }

    final boolean isPartial() {
        return isPartial;
    }
}
