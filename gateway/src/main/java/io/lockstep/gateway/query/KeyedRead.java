package io.lockstep.gateway.query;

import io.lockstep.gateway.session.Session;
import io.lockstep.gateway.session.ShardCall;
import io.lockstep.gateway.session.Transaction;
import io.lockstep.protocol.shard.ShardPlan;
import io.lockstep.protocol.shard.ShardStatement;
import io.lockstep.sql.catalog.Catalog;
import io.lockstep.sql.executor.RowSource;
import io.lockstep.sql.executor.ScanProvider;
import io.lockstep.sql.expression.Evaluator;
import io.lockstep.sql.expression.Expression;
import io.lockstep.sql.expression.ExpressionCompiler;
import io.lockstep.sql.plan.ScanQuery;
import io.lockstep.storage.ByteKey;
import io.lockstep.storage.KeyCodec;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Reads the rows under one shard key value from the shard's leader, linearizably. */
final class KeyedRead {
    private static final Object[] NO_ROW = {};

    private final Catalog catalog;
    private final Evaluator shardKey;
    private @Nullable ScanQuery cachedQuery;
    private @Nullable ShardPlan cachedPlan;

    KeyedRead(Catalog catalog, Expression shardKey) {
        this.catalog = catalog;
        this.shardKey = ExpressionCompiler.compile(shardKey);
    }

    CompletableFuture<List<Object[]>> readRows(StatementContext context, ScanQuery query) {
        Object keyValue = shardKey.evaluate(NO_ROW, context);
        if (keyValue == null) {
            return CompletableFuture.completedFuture(List.of());
        }
        if (cachedPlan == null || !query.equals(cachedQuery)) {
            cachedQuery = query;
            cachedPlan = ShardPlan.ofQuery(catalog, query);
        }
        ShardStatement statement = new ShardStatement(cachedPlan, context.parameters());
        ByteKey key = new ByteKey(KeyCodec.encodeValue(keyValue));
        Session session = context.session();
        Transaction transaction = session.transaction();
        if (transaction.locksReads() || transaction.getLockedKeys().contains(key)) {
            ShardCall call = ShardCall.ofQuery(statement);
            transaction.enqueue(key, call);
            return transaction.flush().thenApply(_ -> call.getResult().decodeRows());
        }
        transaction.recordReadWithoutLock();
        return session.callShard(callback -> session.lane()
                        .shards()
                        .read(key.bytes(), List.of(statement), session.createStatementOptions(), callback))
                .thenApply(result -> result.statements().getFirst().decodeRows());
    }

    ScanProvider asScanProvider(StatementContext context) {
        return new ScanProvider() {
            @Override
            public RowSource openScan(ScanQuery query) {
                throw new IllegalStateException(
                        "openQuery answers every query of " + query.scan().name());
            }

            @Override
            public RowSource openQuery(ScanQuery query) {
                return RowSources.fromFuture(readRows(context, query));
            }
        };
    }
}
