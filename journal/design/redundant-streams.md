# Frames from the faster projector replica

## Problem

A cut passes three stages on every projector partition, and each stage needs all partitions of the one before. A consumer followed one replica of each producer, and left it
only after it had been three cuts behind for half a second. So every cut waited for the slowest of eight machines, three times. On 24 shared machines that took
[89 to 127 ms](time-table.md), where the hops need 4. [An earlier entry](stragglers.md) had rejected subscribing to both replicas, for its messages.

## Options

| Option | Result |
| --- | --- |
| One projector partition, so no exchange | Measured on d454a023: a third off the median token read, nothing off the p99, and builds 3.5 times as long. The state of an index must also fit one machine |
| Two chains of replicas, which only the views combine | Not built. It adds few messages, but among 16 machines each chain usually contains a slow one |
| Ask the sibling once a cut is late | Not built. It hides only stalls longer than its timer and a round trip, and most stalls are shorter |
| **Both replicas send, and the consumer takes the first copy** | Below |

[A later entry](projector-spans.md) combined this with partitions that exchange within one machine, which [did not last](projector-moves.md).

## Design

Replicas emit identical frames, so a `Subscription` needs only its position to tell a new frame from a copy. Each replica has a `ProducerChannel` with its own credit window. Cuts without changes
travel as watermarks, and a stream follows the highest of its channels' (`CombinedWatermark`), which all streams of the same producers share. `ProducerSet` keeps one channel where copies do not pay:

- A replica runs on the consumer's node, and so stalls with it. On three nodes, only the third view replica gets two copies.
- The copy belongs to a backlog: it is 128 cuts old, past the 16th frame of its cut, or large. The channel that was second closes.
- A projector would send to more than 24 nodes. Exchange messages grow with the square of the partitions.

A closed channel opens when its replica is three cuts ahead or ends a stall. That replaced the random avoidance periods of the old code, in which a slow replica looked healthy because nobody used it.
`SendPacer` no longer delays sends to 24 nodes or fewer, since the doubled recipients would have used up its budget.

Reopening a channel discards its frames in transit, which caused three livelocks once frames of 9 MB took long to arrive: every lost message reopened all channels of its link, a stalled stream
was reopened every 100 ms, and a stuck preferred replica closed its sibling's channel with each answer to a probe. Now a channel that has delivered nothing is retried at doubling intervals, and a replica
displaces another only after it has delivered the cut for which that was opened.

## Result

Twelve machines of four cores, four partitions, alternating every 10 s ([method](time-table.md#each-change-by-itself)); ms.

| | Mean from a cut's arrival to the views | Token read p50 of each turn | Its p99 | Peer frames/s | Peer MB/s | Node cores |
| --- | --- | --- | --- | --- | --- | --- |
| One replica | 20.8 | 36, 25, 25, 50, 16 | 143, 80, 89, 136, 144 | 43,000 | 62 | 15.0 |
| Both | 11.5 | 21, 18, 39, 14 | 41, 36, 90, 28 | 50,000 | 78 | 15.0 |

On another cluster, one projector lost 60% of its CPU time and finished its second stage after 64 ms, while the median view had the cut after 11.
We had expected a visible cost in CPU and saw none here. With eight partitions and three loops per projector, the exchanges have twelve times as many messages, and that has not been measured.

Killing a projector's node at 22,500 writes/s refused no write, where d454a023 refused 496,000 on 24 machines. Only the 196 writes on its connections failed. The median token read went from
15 to 31 ms in the 2 s of the crash, which also took that node's shards and views, and was 17 to 25 ms until its restart. In the simulator, no cut is late while replicas pause or restart in turn (`RedundantStreamsTest`).

The surviving replica must keep up alone, so a slow machine whose sibling fails still delays every view.
