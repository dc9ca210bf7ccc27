# Large values between the log and the frames

## Problem

A node of 1g has 406 MiB of heap, a row may have 16 MiB and a transaction 64 MiB. By reading the code, an entry was copied for the
log frame, twice for each peer and three times for the store. Every window allowed one more message of any size, for each of 64 shards.
A projector held whole cuts, and up to four values in one tree node.

## Design

| Place | Bound |
| --- | --- |
| Links, log frames, store batches | Arrays of 256 KiB pass by reference and count once (`LargeArrays`). Reads of the log wait for the pool |
| Receiving from a peer | A full node drops messages that their sender repeats. Not reading instead would delay heartbeats, and deadlock two nodes that send to each other |
| Execution on a leader | It starts again with 8 MiB, then with room for the largest transaction (`LargeExecution`) |
| Change streams, scans | A large entry or row is announced, and fetched once it has memory |
| A large cut | Spilled to a file. Streaming it would fetch it again for each table of each view, since a join reads one side after the other |
| Operator state | Long keys become digests, and long elements chunks (`LongElements`) |

## What the runs showed

Each row is one heap dump.

| Observation | Cause and change |
| --- | --- |
| 378 MiB live with one 16 MiB row in five views | Several of the eight workers each held their own copies. The worker count now follows the memory |
| Out of heap with 276 MiB live | G1 gives a value of 1 MiB plus its header two regions. The leader's recent writes now refer to the entry |
| Out of heap with 247 MiB live | The first guess was an aborted transaction. In fact the commit callback kept the write set. Afterwards at most 285 MiB remained after a full collection |

Peak resident MiB of the two projector nodes while a view of twelve 16 MiB rows is built, one run each:

| Change | MiB |
| --- | --- |
| None | 1,258 and 1,255 |
| A fixed `mmap` threshold in glibc | 1,146 and 1,106 |
| A flush after each large value | 1,212 and 1,135 |
| Both | 1,076 and 1,014 |
| Both, and wide table rows in blob files | 827 and 845 |

The guess that the projector's own store used that memory was mostly wrong. Those nodes serve their own scans, and an iterator holds one
block of every sorted run.

The pools are separate, so that none waits for another, and their sum exceeds the heap. An idle transaction of 64 MiB, two such entries in
transit and a 16 MiB group key at one instant could still exhaust a node of 1g.
