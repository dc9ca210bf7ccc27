# A node's return under load

## Problem

Release 0.1.0 survived the loss of a node well, and its return badly: token reads had a p99 of 5 to 7 s a minute after a
restart, and of 10 s in any saturating run. The earlier measurement had kept its clients off the failing node, which hid most of it.

All figures are from two 8-core virtual machines, each with three nodes on six cores and 1.3 million orders. Their latency
varies by a factor of two or more from minute to minute.

## Causes

| Cause | How we knew | Change |
| --- | --- | --- |
| `SELECT set_config(...)` ran in the batch executor, which answers in a later loop iteration. A connection therefore served one token read per iteration, and on a busy or cold node its backlog grew without limit | In a saturating run without faults, token reads took 8.6 s while a write was visible without a token after 0.24 s | A query without `FROM` is evaluated within the call (6f5a25d) |
| A restarted node accepted clients as soon as it had joined, about 20 s before its views could answer. Each of their reads was forwarded, on a node busy catching up | The backlog began when its SQL port opened and ended when it was `up` | The port opens once the node has caught up, if another gateway is up (2b5fd73) |
| A token read waited 250 ms for a local replica that was up to 5 s behind | From the code; the simulator gives 252 ms | A replica over 100 ms behind declines, unless its siblings lag too (6f5a25d) |
| A node got its 21 leaderships back within 0.4 s of being `up`, and a resumed node was `up` at once | Write p99 jumped in that second | `up` needs current views; one transfer per peer every 2 s under load (2b5fd73) |

## Gains

Each row compares 0.1.0 with a build that has only these changes, in a workload where just the named one acts. There was one
run of each on each machine, old first, so these are indications.

| Change | Measure | Before | After |
| --- | --- | --- | --- |
| Synchronous `set_config` | Token read p99, saturated, no fault | 1,327 and 1,507 ms | 104 and 98 ms |
| Paced leadership transfers | Worst write p99 of a second in the 20 s after `up`, no clients on the node | 713 and 647 ms | 54 and 31 ms |
| A lagging replica declines | One token read in the simulator | 252 ms | Under 50 ms |

The deferred SQL port was not measured alone. `testing/measure-recovery.sh DIR crash --rate 50000` has clients on all nodes. On
each machine it ran on 0.1.0, 5d4984b, 0.1.0, 4fb43b0 and 0.1.0; the newer builds contain unrelated changes too.

| After the restart | 0.1.0, six runs | Newer, four runs |
| --- | --- | --- |
| Worst token read p99 of a second | 10.9 to 16.9 s | 0.46 to 0.73 s |
| Client timeouts | 0 to 585 | 0 |
| Worst page p99 of a second | 162 to 256 ms | 123 to 185 ms |
| Worst write p99 of a second | 428 to 618 ms | 338 to 881 ms: no gain |

At 90,000 operations per second, beyond the latency limits, 5d4984b had no timeout either, and a token read p99 of up to 1.0 s.

## What remains

[Warm-up](warm-up.md) later shortened this period. A restarted node still exceeds the limits for about 20 s once a third of the clients have reconnected. Its compiler thread uses
half a core meanwhile, and a paused node, whose code is compiled, returns without such a period. Two options were not built.
Accepting connections slowly would leave clients waiting in the listen queue instead of trying another host. Warming up with
synthetic statements needs realistic keys and cannot include writes.

## The background load on nine machines

Under the [full fault schedule](fault-testing.md), 36% of the background load timed out.

- **Reads** kept their full rate through a power loss, a pause, two partitions and most of the slow disk. From about 45 s after the
  test set `view_partitions = 2`, the cluster served half of them, and the open loop's backlog never drained. The machines were 80 to
  100% busy, and the client does not route, so we read this as the cost of forwarding.
- **Writes** queued before the first fault, with lock timeouts. Our first guess was the cache of checked references, which every
  rebuild emptied, so that writes held their lock while they waited for a cut. It now survives unrelated schema changes (69c9475).
  Timeouts in the first 170 s fell from about 205,000 to 42,000, in one run each on different commits, but the queue remained. The
  likelier cause is the test: its hottest account has the key value 1, as do the benchmark's hottest product and customer. A lock
  covers a value in all tables, so the recorder's interactive transactions block both, and the benchmark's connections collect there.
- **Unexplained:** token reads took up to 12 s for 10 s, soon after the first node's restart and during the drain of another.
  A connection serves token reads one at a time, so any that need a hop to another node can build such a backlog.
- After the power loss of all nodes, the benchmark had under a tenth of its writes until its end, 25 s after SQL was available again.
  In the void run, most nodes were `up` 56 s after their start.

## Node state and rebuilds

A node that received a shard replica was `recovering` until the replica had caught up, many times during a drain. The state exists to
tell an operator that the node may lack acknowledged entries. A replica created after the node was once `up` cannot lack any, so
it no longer counts. A replica that exists at the start still does, because the disk may be old.

A partition whose nodes were down got a replacement replica after 3 s, which failed for lack of a sibling and so started a rebuild,
long before the 15 s timeout. A replica that needed over 15 s to load its state started one too. Both now wait.

A running node that finds its table or projector store corrupt still exits, and recovers at its next start. Replacing the store in
the running process would discard all replicas of a lane just the same, and would be a second, rarely used recovery path.

## A return at full size

On 24 machines of 32 GB, a killed node needed 64 s: 24 s before its JVM ran any Java, 2 s to join, and 38 s for its views and projectors.

### The heap

ZGC allocates its initial heap on one thread before the program starts, and a virtual machine's first touch of a page is slow. `HeapPages` then copied every page into a huge one. The JVM now starts with 64 MB, and
`HeapPages` allocates the heap's file directly in huge pages, through a mapping of its own. The collector finds them there when it grows.

| One node with a heap of 8.2 GB, two alternating runs on a busy machine | Before | After |
| --- | --- | --- |
| Until it is ready, s | 7.2; 6.7 | 3.9; 4.7 |
| Until the heap has huge pages, s | 17.0; 16.0 | 7.2; 8.2 |

Letting the heap grow by itself would charge each page to an event loop during the first minute of traffic. Forcing growth with dummy arrays could end the node with an `OutOfMemoryError`.

### Snapshots

An emptied node fetched four shards with 12 million rows in all. These are CPU seconds from one run each; the machine was too busy for elapsed times.

| | Before | After |
| --- | --- | --- |
| Receiver: insertion; flush; compaction | 5.1; 5.6; 3.9 | 4.3; 0; 0 |
| Senders | 7.4, on threads that preempt the event loops | 4.7, in the background |
| Sent | 815 MB | 435 MB |

The rows arrive sorted, so the receiver writes them as table files of up to 16 MB. It omits the range deletion if it has no rows, since that would overlap every file and have them all compacted.
Sending the leader's own files does not work: each holds all shards of its lane. Four shards per lane already transfer at once, and a transfer survives a broken connection, but not a restart.

### 95 to 150 s beside large transactions

Our first two attempts, with a view without joins, caught up in 25 to 29 s. With a join that sorts by the joined column, and three busy loops on the nodes' three cores, the node was still `recovering` after 160 s.
We suspected its replay, and then a loop of copying outdated checkpoints, which the log showed. But **the healthy nodes lagged just as far**: 75 to 126 s in a repeat. The node was waiting for a cut that no replica had.
The controller now names the dataflows that lag by 3 s on the nodes that are up, and readiness ignores them. The same run then took 59 s, most of it waiting for a checkpoint of a starved sibling.

### Leaderships

Above 500 writes per second, a new process starts with a share of zero, which rises by a quarter every 3 s unless the node is overloaded. Routed reads follow from 75%. Its gain was not measured alone.

### Copies and replay

The samples of [the next full-size run](time-table.md#faults) showed where an emptied node's 85 s went. It had six idle cores and received only 30 to 80 MB/s on six streams. Each stream waited in turn for a read, a round trip on
links with 20 ms of queueing, and a write. Four shards took 45 s, and all indexes came from one sibling. After the copies, the views loaded 2.7 GB of blocks at 100 MB/s, with one thread for each index.

| Change | Why |
| --- | --- |
| A sender reads the next chunk while the previous one travels | The read leaves the cycle, and a stream still has only one chunk in the network |
| Checkpoints are read at background priority, as snapshots are | They ran on threads that preempt the event loops |
| The indexes of a node copy from different siblings | One sibling's link carried all of them |
| A replica that catches up decompresses its missing blocks on all cores | At full size, a minute of writes touches nearly every block |
| It preloads nothing during a backlog | Each slice arrived during a batch, and was discarded and read again |

We did not build a window of several chunks. On those machines the sender's link was nearly full, so a faster copy would queue in front of its clients' packets.

Our first comparison measured nothing. Its cluster was so young that the emptied node replayed the whole log, and copied neither a snapshot nor a checkpoint. On a machine without idle cores, the replay took 5 to 11 s with either way of loading.

A second attempt ended before any copy had finished, so it measured neither the read-ahead nor the compression of snapshots. It also restarted one node of eight cores with 3 million orders and 12 s of log, beside a starting cluster.
`order_history` replayed in 4.7 and 3.4 s with parallel loading, and in 4.0 and 4.2 s without. **That shows no gain at this size**; only the samples of the full-size run argued for it, so we deleted it ("Load a recovering replica's blocks on one thread again").

A third, at 5c03b34d, emptied one of three nodes of 1g that held 5.7 million rows in four shards and no views. They shared four cores of a busy machine, and a temporary switch shortened their logs, so that every shard needed a snapshot. The variants alternated.

| Disabled | MB that the other two nodes sent | From its start until the node was up, s |
| --- | --- | --- |
| Nothing | 335; 238; 238 | 13.3; 8.9; 10.2 |
| The compression of snapshots | 381; 381; 381 | 8.5; 10.6; 10.9 |
| Their read-ahead | 238; 238; 238 | 9.3; 10.5; 9.9 |

Compression saves 38% of the bytes, except in the first run, whose excess we did not explain. **Neither change saves time over the loopback interface.** The read-ahead can only hide a round trip, and that kernel could not add a delay, so it still has no
measured gain. Nor has the read-ahead of checkpoint copies, which this run did not use.

In one run of [the fault schedule](../../docs/guarantees.md#measured-recovery) with all these changes, the worst page p99 during a return with an empty disk was 13 ms instead of 643. The return took 26 s instead of 23, and one with the disk 32 s instead of 19.
That run also had the fault test's views and clients, and other changes lie between the two. The two other nodes of the emptied node's trio still lost their whole share for their loop delay, and we suspect that this caused the write of 1.6 s.

### What the 32 s and the write of 2 s consist of

At bbc02a84 the killed projector node again took 32 s. It joined after 4 s. Its views lagged by 17, 22 and 17 s in the samples at 10, 15 and 20 s, and had caught up in the one at 25 s. We infer that the rest was its projectors'.
The 30 s timeout of readiness was not the cause, since the node was `up` 28 s after it had joined. In a smaller run, on three nodes with 35,000 operations per second, a log of each replica's position divided 13 s into 5 for the
start, 4 until the views had replayed their logs, and 4 more for the projectors. Their checkpoints were 6,000 to 12,000 cuts old, of which the outage explains about 4,000. **The replay on two cold cores stands in the way of 20 s.**

When the emptied node became `up`, both other nodes of its trio had a share of zero, like itself. By our reading, `LeaderPlanner` then divides the trio's shards evenly, and a `slow` node transfers them without pacing,
so the cold node gets a third at once. That matches the writes of 1.6 and 2.0 s in that very window of two runs. Forbidding transfers to a share of zero alone would give it all shards at its first 25%. Pacing by the receiver is the next thing to try.

### Not done

- **A view still applies at least the last minute of its log on one thread.** With 5 million orders, after 75 s of 11,600 writes per second, applying the changes was 80% of the replay's 12 s of CPU time, and loading blocks 15%.
  Replaying key ranges on several threads is the next step.
- A restarted projector node at full size spent its minute on its projectors: all eight cores were busy, with 20,000 misses of their state per second.
- An interrupted copy starts again from its beginning.
- The request path is still cold at the first request. Running a throwaway cluster in the process during the catch-up would compile it, for about 10 s of CPU time and a second memory plan.
- Replaying the log reads every retained segment: 0.2 s for 220 MB, but retention can reach gigabytes.
