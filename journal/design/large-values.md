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

## Many large statements at once

Three nodes of 1g with 16 shards, one run of 4 or 5 s each. Every row ended at least one node before its change, and none afterwards.

| Load | Change |
| --- | --- |
| 48 sessions take the length of 16 MB rows, or sort 50 MB under one key | Rows read and buffered count in the execution's allowance, and large buffers keep only stored bytes |
| 24 sessions read 50 MB under one key, or return it from a write | Results are built in chunks, and count on the leader until they are sent and on the gateway once they arrive |
| One transaction locks eight keys of 50 MB and scans their table | Each result counts as it arrives, and the rows stay packed |

A result first waited for its commit in `large_arrays`. By reading the code that could deadlock, because the commit may need that pool.

A mix of 32 sessions with every kind of large statement still ended a node, with 357 to 388 MiB reserved, because each empty pool granted
its largest item. A hard limit on the sum would deadlock, since a transaction holds one pool while it waits for another. Holders of
`computations` and `large_arrays` wait for no pool, so all may wait for those. With that rule the mix ran for 40 s and peaked at 296 MiB.

The same mix beside views of 16 MB rows, `REFRESH`, `verify`, a backup and a feed ended one node after about 6 s, with 236 MiB in the
reserve and 74 MiB in the pools of the roles. [The next step](memory-reserve.md) limits their sum.

A leader kept each change of an unwritten entry in a hash map, which it filled on the loop and copied for every off-loop request. It now
searches entries over 2 MiB in place (`IndexedEntry`). A transaction of a million small rows took 4.8 s.
