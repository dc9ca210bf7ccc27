package io.lockstep.protocol.shard;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import com.google.common.primitives.Longs;
import io.lockstep.runtime.EventLoop;
import java.util.List;

/** Renews the leases of one client's open transactions. A leader rolls back a transaction whose lease has expired. */
final class TransactionLeases {
    private static final long RENEWAL_INTERVAL_NANOS = SECONDS.toNanos(1);

    private final EventLoop loop;
    private final RequestDispatcher dispatcher;
    private final SetMultimap<Integer, Long> transactionIdsByShard = LinkedHashMultimap.create();
    private boolean isRenewalScheduled;

    TransactionLeases(EventLoop loop, RequestDispatcher dispatcher) {
        this.loop = loop;
        this.dispatcher = dispatcher;
    }

    void add(int shardId, long transactionId) {
        transactionIdsByShard.put(shardId, transactionId);
        scheduleRenewal();
    }

    void remove(int shardId, long transactionId) {
        transactionIdsByShard.remove(shardId, transactionId);
    }

    private void scheduleRenewal() {
        if (!isRenewalScheduled && !transactionIdsByShard.isEmpty()) {
            isRenewalScheduled = true;
            loop.schedule(RENEWAL_INTERVAL_NANOS, this::renewLeases);
        }
    }

    private void renewLeases() {
        isRenewalScheduled = false;
        transactionIdsByShard
                .asMap()
                .forEach((shardId, ids) ->
                        dispatcher.submit(shardId, new Operation.RenewLeases(Longs.toArray(ids)), List.of(), _ -> {}));
        scheduleRenewal();
    }
}
