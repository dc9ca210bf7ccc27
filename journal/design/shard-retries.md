# Retrying a transaction without applying it twice

## Problem

A gateway that gets no answer must resend, and the network may itself duplicate or delay a request. Two things must
hold: a transaction applies at most once, and an error other than `08007` means that it never applies.

## Options

These were compared by reasoning about message orders, not by measurement.

1. **Remember committed request ids in the replicated state.** This gives the first property but not the second. A
   delayed first attempt can commit after the second attempt was refused with `23505` or `53000`.
2. **Log failures too.** Correct, but refusing a request under overload would cost an fsync.
3. **Bind each attempt to a Raft term.** The leader remembers all its answers of that term in memory, and the log
   remembers commits. A later leader has applied everything that an earlier term can commit, so its answer is final as
   long as the client accepts answers only from the newest term that it has used.

We chose 3. Its price is one round trip to learn the term before the first request to a shard, and again after a
second of silence. That round trip also separates the two errors: a request that was never sent fails with `57P03`, and
one that was sent with `08007`.

## Bounding the history

Each request names the lowest sequence number that its client still waits for, so the history normally holds only what
is in flight. Beyond 1 MiB per shard it drops outcomes and records the highest index dropped. A request also names an
index that was committed before it was first sent. Only if that index precedes both the current leadership and a dropped
outcome is the answer `08007`. Outside a failover the history is never read.

## A mistake in the change stream

A subscriber first moved to the leader whenever a follower named one. A test with a discarded log showed that it then
never asked all replicas, and so could not conclude promptly that the entries were gone. It would also have left a
follower that still had them. It now moves only once it has caught up.
