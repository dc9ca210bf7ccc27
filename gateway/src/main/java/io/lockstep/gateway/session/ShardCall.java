package io.lockstep.gateway.session;

import static java.util.Objects.requireNonNull;

import io.lockstep.protocol.shard.ShardPlan;
import io.lockstep.protocol.shard.ShardStatement;
import io.lockstep.protocol.shard.StatementResult;
import io.lockstep.sql.catalog.Catalog;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** One statement for the shard of one key, and later its result. */
public final class ShardCall {
    /** Plans a write again after a schema change. Throws 40001 if its parameters or results would differ. */
    public interface Replanner {
        ShardPlan replan(Catalog catalog);
    }

    private final @Nullable Replanner replanner;
    private ShardStatement statement;
    private long catalogVersion;
    private long queuePosition;
    private @Nullable StatementResult result;

    private ShardCall(ShardStatement statement, long catalogVersion, @Nullable Replanner replanner) {
        this.statement = statement;
        this.catalogVersion = catalogVersion;
        this.replanner = replanner;
    }

    public static ShardCall ofQuery(ShardStatement statement) {
        return new ShardCall(statement, 0, null);
    }

    public static ShardCall ofWrite(ShardStatement statement, long catalogVersion, Replanner replanner) {
        return new ShardCall(statement, catalogVersion, replanner);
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

    CompletableFuture<Void> replan(Session session) {
        return session.transaction()
                .tableLocks()
                .awaitWritableCatalog(catalogVersion, requireNonNull(replanner))
                .thenAccept(catalog -> {
                    catalogVersion = catalog.version();
                    statement = statement.withPlan(requireNonNull(replanner).replan(catalog));
                });
    }

    long estimateBytes() {
        return ShardStatement.estimateBytes(statement.parameters())
                + (statement.rows() == null ? 0 : statement.rows().length);
    }
}
