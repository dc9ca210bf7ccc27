package io.lockstep.protocol.shard;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The slot in which {@link RequestDispatcher} keeps a request until it is answered. It may then be submitted again. */
abstract sealed class PendingRequest {
    /** Becomes an {@link Operation.Execute} on the leader. */
    abstract static non-sealed class Execute extends PendingRequest {
        List<? extends ShardStatement> statements = List.of();
        Operation.Mode mode = Operation.Mode.READ;
        long transactionId;
        int keptStatementCount = -1;
        List<byte[]> shardKeys = List.of();

        /** Applies only in {@link Operation.Mode#COMMIT}. */
        @Nullable
        CommitScope scope;

        private @Nullable StatementOptions options;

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
        private final Consumer<ShardResult> callback;

        Control(Operation operation, Consumer<ShardResult> callback) {
            this.operation = operation;
            this.callback = callback;
        }

        @Override
        void onResult(ShardResult result) {
            callback.accept(result);
        }
    }

    long sequence;
    long knownIndex;
    long createdNanos;
    long retransmitNanos;
    int sendCount;
    boolean isCancelled;

    /** Null unless the request is pending. */
    @Nullable
    PendingRequestList list;

    @Nullable
    PendingRequest older;

    @Nullable
    PendingRequest newer;

    abstract void onResult(ShardResult result);

    /** Makes the pending request fail with 57014 if it is evaluating costly expressions. It still gets its result. */
    public final void cancelEvaluation() {
        if (list != null) {
            isCancelled = true;
            list.hasCancellations = true;
        }
    }
}
