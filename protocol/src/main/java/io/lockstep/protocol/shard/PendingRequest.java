package io.lockstep.protocol.shard;

import static java.util.Objects.requireNonNull;

import io.lockstep.runtime.Cancellable;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The slot in which {@link RequestDispatcher} keeps a request until it is answered. It may then be submitted again. */
abstract sealed class PendingRequest implements Cancellable {
    /** Becomes an {@link Operation.Execute} on the leader. */
    static final class Execute extends PendingRequest {
        final List<ShardStatement> statements = new ArrayList<>(2);
        Operation.Mode mode = Operation.Mode.READ;
        long transactionId;
        int keptStatementCount = -1;
        List<byte[]> shardKeys = List.of();
        private @Nullable StatementOptions options;

        Execute(Consumer<ShardResult> callback) {
            super(callback);
        }

        void setOptions(StatementOptions options) {
            this.options = options;
        }

        StatementOptions getOptions() {
            return requireNonNull(options);
        }
    }

    /** An operation that runs no statement. */
    static final class Control extends PendingRequest {
        final Operation operation;

        Control(Operation operation, Consumer<ShardResult> callback) {
            super(callback);
            this.operation = operation;
        }
    }

    long sequence;
    long knownIndex;
    long createdNanos;
    long retransmitNanos;
    int sendCount;
    boolean isPending;
    boolean isCancelled;
    private final Consumer<ShardResult> callback;

    private PendingRequest(Consumer<ShardResult> callback) {
        this.callback = callback;
    }

    /** Stops costly expressions. The callback still gets the outcome. */
    @Override
    public final void cancel() {
        isCancelled = true;
    }

    final void complete(ShardResult result) {
        isPending = false;
        callback.accept(result);
    }
}
