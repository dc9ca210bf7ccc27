package io.lockstep.gateway.transaction;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableListMultimap;
import com.google.common.collect.Multimaps;
import io.lockstep.gateway.async.Futures;
import io.lockstep.protocol.shard.ShardPlan;
import io.lockstep.protocol.shard.ShardStatement;
import io.lockstep.protocol.shard.StatementResult;
import io.lockstep.runtime.async.LoopFuture;
import io.lockstep.sql.catalog.Catalog;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One statement for the shard of one key, and later its result. */
public final class ShardCall {
    /** Plans a write again after a schema change. Throws 40001 if its parameters or results would differ. */
    public interface Replanner {
        ShardPlan replan(Catalog catalog);
    }

    private final @Nullable Replanner replanner;
    private ShardStatement statement;
    private long queuePosition;
    private @Nullable StatementResult result;

    private ShardCall(ShardStatement statement, @Nullable Replanner replanner) {
        this.statement = statement;
        this.replanner = replanner;
    }

    public static ShardCall ofQuery(ShardStatement statement) {
        return new ShardCall(statement, null);
    }

    public static ShardCall ofWrite(ShardStatement statement, Replanner replanner) {
        return new ShardCall(statement, replanner);
    }

    public boolean hasResult() {
        return result != null;
    }

    public StatementResult getResult() {
        return requireNonNull(result, "the statement has not succeeded");
    }

    ShardStatement statement() {
        return statement;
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
        if (statement.rows() != null) {
            // A statement keeps all its calls, whose rows may add up to the size of a transaction.
            statement = statement.withoutRows();
        }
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
                write -> context.awaitWritableCatalog(staleVersion, write)
                        .thenApply(write::replan)
                        .thenAccept(plan -> callsByStatement
                                .get(write)
                                .forEach(call -> call.statement = call.statement.withPlan(plan))));
    }

    private long getCatalogVersion() {
        return statement.plan().catalogVersion();
    }

    long estimateBytes() {
        return (long) statement.parameters().length + (statement.rows() == null ? 0 : statement.rows().length);
    }
}
