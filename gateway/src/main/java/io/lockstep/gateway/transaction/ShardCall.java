package io.lockstep.gateway.transaction;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableListMultimap;
import com.google.common.collect.Multimaps;
import io.lockstep.gateway.async.Futures;
import io.lockstep.protocol.shard.ShardPlan;
import io.lockstep.protocol.shard.ShardStatement;
import io.lockstep.protocol.shard.StatementResult;
import io.lockstep.runtime.async.LoopFuture;
import io.lockstep.runtime.codec.ByteReader;
import io.lockstep.runtime.memory.LargeArrays;
import io.lockstep.sql.catalog.Catalog;
import io.lockstep.sql.type.ValueCosts;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One statement for the shard of one key, and later its result. */
public final class ShardCall extends ShardStatement implements WriteOutcome {
    /** Plans a write again after a schema change. Throws 40001 if its parameters or results would differ. */
    public interface Replanner {
        ShardPlan replan(Catalog catalog);
    }

    private final @Nullable Replanner replanner;
    private long queuePosition;
    private boolean retainsRows;
    private boolean isDeferredCheck;
    private @Nullable StatementResult result;

    private ShardCall(
            ShardPlan plan,
            byte[] parameters,
            byte @Nullable [] rows,
            boolean isPartial,
            @Nullable Replanner replanner) {
        super(plan, parameters, rows, isPartial);
        this.replanner = replanner;
    }

    public static ShardCall ofQuery(ShardPlan plan, byte[] parameters) {
        return new ShardCall(plan, parameters, null, false, null);
    }

    public static ShardCall ofWrite(
            ShardPlan plan, byte[] parameters, byte @Nullable [] rows, boolean isPartial, Replanner replanner) {
        return new ShardCall(plan, parameters, rows, isPartial, replanner);
    }

    /** Returns a check of earlier writes, whose failure is that of no earlier statement. */
    public static ShardCall ofDeferredCheck(ShardPlan plan, byte[] parameters, Replanner replanner) {
        return new ShardCall(plan, parameters, null, false, replanner).markDeferredCheck();
    }

    /** Makes this write count as an {@link #ofDeferredCheck}. */
    public ShardCall markDeferredCheck() {
        isDeferredCheck = true;
        return this;
    }

    /** Removes the rows that follow those of RETURNING from the result, and returns them. See {@link io.lockstep.protocol.shard.ReportedChange}. */
    public byte[] takeReportedRows() {
        byte[] packed = getResult().packedRows();
        ByteReader input = new ByteReader(packed);
        long returnedCount = requireNonNull(plan.write()).returning().isEmpty() ? 0 : countRows();
        for (long index = 0; index < returnedCount; index++) {
            var _ = input.skip(input.readVarInt());
        }
        result = new StatementResult(countRows(), Arrays.copyOf(packed, input.position()));
        return Arrays.copyOfRange(packed, input.position(), packed.length);
    }

    boolean isDeferredCheck() {
        return isDeferredCheck;
    }

    @Override
    public boolean hasSucceeded() {
        return result != null;
    }

    @Override
    public long countRows() {
        return getResult().rowCount();
    }

    @Override
    public long sumReturnedBytes() {
        return getResult().packedRows().length;
    }

    @Override
    public List<Object[]> decodeReturnedRows() {
        ValueCosts.chargeValue(getResult().packedRows(), 1);
        return sumReturnedBytes() >= LargeArrays.MIN_BYTES
                ? getResult().decodeRowsLazily()
                : getResult().decodeRows();
    }

    public StatementResult getResult() {
        return requireNonNull(result, "the statement has not succeeded");
    }

    boolean isWrite() {
        return replanner != null;
    }

    /** Returns the number of calls that the transaction queued before this one. */
    long queuePosition() {
        return queuePosition;
    }

    void setQueuePosition(long position) {
        queuePosition = position;
    }

    void setResult(StatementResult value) {
        result = value;
        // A statement keeps all its calls, whose rows may add up to the size of a transaction.
        if (!retainsRows) {
            rows = null;
        }
    }

    void clearResult() {
        result = null;
    }

    /** Allows this call to be sent again after it has succeeded. */
    void retainRows() {
        retainsRows = true;
    }

    /**
     * Returns the writes among {@code calls} whose plans have the oldest schema version. A shard does not say which plan of a request is
     * stale, but it has seen a later version than that one.
     */
    static List<ShardCall> findOldestWrites(List<ShardCall> calls) {
        long oldestVersion =
                calls.stream().mapToLong(ShardCall::getCatalogVersion).min().orElse(0);
        return calls.stream()
                .filter(call -> call.isWrite() && call.getCatalogVersion() == oldestVersion)
                .toList();
    }

    /** Plans {@code writes} under a later schema version, once for each statement. */
    static LoopFuture<Void> replanAll(TransactionContext context, List<ShardCall> writes) {
        ImmutableListMultimap<Replanner, ShardCall> callsByStatement =
                Multimaps.index(writes, call -> requireNonNull(call.replanner));
        long staleVersion = writes.getFirst().getCatalogVersion();
        return Futures.forEach(
                callsByStatement.keySet(),
                write -> context.replanWhenWritable(staleVersion, write)
                        .thenAccept(newPlan -> callsByStatement.get(write).forEach(call -> call.plan = newPlan)));
    }

    private long getCatalogVersion() {
        return plan.catalogVersion();
    }
}
