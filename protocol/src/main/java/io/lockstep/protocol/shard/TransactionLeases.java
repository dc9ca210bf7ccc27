package io.lockstep.protocol.shard;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import com.google.common.primitives.Longs;
import io.lockstep.runtime.EventLoop;
import io.lockstep.runtime.async.CoalescingTask;

/** Renews the leases of one client's open transactions. A leader rolls back a transaction whose lease has expired. */
final class TransactionLeases {
    private static final long RENEWAL_INTERVAL_NANOS = SECONDS.toNanos(1);

    private final CoalescingTask renewalTask;
    private final RequestDispatcher dispatcher;
    private final SetMultimap<Integer, Long> transactionIdsByShard = LinkedHashMultimap.create();

    TransactionLeases(EventLoop loop, RequestDispatcher dispatcher) {
        this.renewalTask = CoalescingTask.withDelay(loop, RENEWAL_INTERVAL_NANOS, this::renewLeases);
        this.dispatcher = dispatcher;
    }

    void add(int shardId, long transactionId) {
        transactionIdsByShard.put(shardId, transactionId);
        renewalTask.schedule();
    }

    void remove(int shardId, long transactionId) {
        transactionIdsByShard.remove(shardId, transactionId);
    }

    private void renewLeases() {

        transactionIdsByShard
                .asMap()
                .forEach((shardId, ids) ->
                        dispatcher.submit(shardId, new Operation.RenewLeases(Longs.toArray(ids)), _ -> {}));
        if (!transactionIdsByShard.isEmpty()) {
            renewalTask.schedule();
        }
    }
}
