# Letting flat views catch up

## Problem

A dataflow applied every cut. When a popular row changed more often than its fan-out could be rewritten, the view fell
behind without bound ([factorised-against-flat.md](factorised-against-flat.md)).

## Options

Only the last was built.

| Option | Objection |
| --- | --- |
| Each projector merges its own backlog | Replicas would emit different frames, so a consumer could not fail over inside a step, and partitions would share no cut |
| Always merge a fixed number of cuts | Delays a view that keeps up, and no number fits every fan-out |
| Rebuild a view that lags | The new generation has to catch up too |
| **The controller announces spans of future cuts** | The backlog from before the first span is still applied cut by cut |

A span stays open until the view reaches it, so its length adapts to the cost of a step. Metadata arrives before the cuts
that need it, so projectors and readers agree on the skipped cuts with no new message or frame format. Within a span, a
table source combines the changes of each row, in a bounded map that releases the least recently changed row first.

The price is that the index cannot be read at a skipped cut. Merging therefore starts only at 5 s of lag, when such a read
would time out anyway.

## Measurements

One 10 GB node on three shared cores; 4 million orders, 3 million of one product, in a view sorted by price.

Repricing that product twice a second is five times what the view can apply. In one run, lag grew to 27 s while the first
5 s of cuts were applied singly, then stayed between 2 and 5 s, and the view verified equal.

One repricing, from its acknowledgement to a token read, three per process and alternating:

| Build | Seconds |
| --- | --- |
| Every changed key searches the chunk directory | 2.4, 2.5, 2.4; 2.5, 3.1, 2.5; 2.4, 2.4, 2.5 |
| Sorted keys between two that reach the same node skip the search | 1.7, 2.1, 2.2; 2.0, 2.3, 1.9; 2.1, 2.2, 2.1 |

The target of 2 s is narrowly missed. The projector needs 1.2 s of that, in parallel with the view replica.

## A stronger build throttle did not help

Rebuilding `order_history` (3 million rows) on that node at 25,000 operations/s, three rebuilds per process, not alternating:

| Pause between slices | Rebuild, s | Order history p99, ms |
| --- | --- | --- |
| As long as the last loop delay, up to 5 ms (kept) | 6.6, 5.7, 6.3 | 34, 32, 37 |
| Accumulating up to 10 ms and decaying slowly | 7.8, 6.8, 7.1 | 38, 28, 59 |

Without a rebuild the p99 ranged from 7 to 71 ms on this machine, so the noise exceeds the effect. An earlier process with
the kept rule had 165 and 42 ms. The second variant was never committed.

## A span ends without a cut

A read timed out on an idle cluster after an upgrade. The end of a span is a metadata change, and only cuts woke the projector's stages.
The periodic checkpoint request of any stage had hidden that, because it woke all stages. Once it woke only its own, the delay grew
to 20 s. Metadata changes now wake the stages. View replicas, waiting reads and the audit already followed the metadata or polled it.

That span should not have existed: the lag was the time between the last cuts before the downtime and the first after it. A dataflow's lag
now counts for at most as long as the controller's leader has seen it run. The price is that a real backlog starts to merge up to 5 s later after a restart or a failover.
