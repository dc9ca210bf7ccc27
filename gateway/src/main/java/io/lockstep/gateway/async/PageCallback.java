package io.lockstep.gateway.async;

import io.lockstep.protocol.shard.ShardResult;
import io.lockstep.protocol.view.Page;
import io.lockstep.protocol.view.ReadCallback;
import io.lockstep.sql.SqlError;
import java.util.function.Consumer;

/** Passes the outcome of a view read to a pair of consumers. A retired dataflow makes the statement plan again. */
public record PageCallback(Consumer<Page> pageConsumer, Consumer<SqlError> errorConsumer) implements ReadCallback {
    @Override
    public void onPage(Page page) {
        pageConsumer.accept(page);
    }

    @Override
    public void onError(SqlError error) {
        errorConsumer.accept(error);
    }

    @Override
    public void onDataflowRetired() {
        errorConsumer.accept(ShardResult.STALE_PLAN);
    }
}
