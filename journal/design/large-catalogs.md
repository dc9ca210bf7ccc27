# Large catalogs

In 0.3.0, 800 `CREATE TABLE` statements ended a node of 1 GiB, and a cold start with 200 views caused 65 controller elections in 160 s.
Each schema change copied, validated, logged and sent the whole catalog, each cached statement kept its own decoded copy, and each
rebuild planned every view. All figures below are from three nodes of 1 GiB on one overloaded machine.

| Option | Verdict |
| --- | --- |
| Clear the statement cache at each schema change | Prepared statements still keep copies, and each change stays linear. Not built |
| Send deltas, and keep plain lists | Versions share definitions, but each has its own arrays, and look-ups by name stay linear. Not built |
| **Persistent sorted maps (PCollections) with indexes by name and dependency** | They iterate in a fixed order. 5,000 tables took 30 s, and the last thousand no longer than the second |

The maps have no structural comparison, so a version records which ids its last update changed. Validation, deltas and build plans
start from those ids. A compiled statement keeps only the relations that it uses. Prepared statements of 68 and 238 characters took
2.8 and 8.8 kB, which the cache rounds up to 2 KiB and 32 bytes per character.

At the limits of such a node, 18,211 tables and 1,024 views, the live heap was 120 to 134 MB. With 5,000 and 500 it was 52 to 66 MB.

## What the first design missed

`LargeCatalogIT` passed at full size. Deleting the projectors' stores of a cluster at the limits then found more:

- A delta carried the definition of each dataflow whose merged cuts changed, and a lagging node got one complete catalog per heartbeat.
  Deltas now carry only the mutable part. Complete metadata is rate-limited, and is encoded and decoded off the event loop.
- Measuring the catalog's size in the leader's constructor cost three elections at each start. It now happens on another thread.
- 1,024 start cuts displaced each other among a shard's 64 pins, and each new pin started a log read. Those reads now queue.
  The nodes then survived, but no scan finished in ten minutes. So a projector without a checkpoint no longer replays from an expired start cut.

The first narrowed statement catalog also lacked tables that the lock groups need, which the random statement tests found.

## What still grows with the views

Every dataflow takes a step and sends an empty frame for every cut, and every replica appears in five heartbeats per second. With 500 idle
views and 110 cuts per second, a node used 2.1 to 2.6 cores at first. It used 0.7 to 1.0 once view replicas stopped logging empty frames and
visiting each other's work, and 0.2 without writes. A shared watermark for idle streams would remove the rest, but it changes how
page reads, retention and checkpoints find a replica's cut. It was not built.

The controller's periodic steps visit every dataflow too. These are thread CPU times on the leader with 1,024 idle views and 100 unrelated
writes per second, from one run of 41 s before and one of 26 s after the backlog stopped assessing dataflows without a failed replica.

| Step | Per second | Before: median, maximum in ms | After |
| --- | --- | --- | --- |
| A heartbeat, without its decoding | 15 | 0.04, 0.14 | 0.06, 0.27 |
| The liveness tick | 10 | 0.03, 0.36 | 0.07, 0.29 |
| The backlog and merged cuts | 4 | 8.1, 13.8 | 5.1, 10.2 |
| Placement, supervision and retention | 2 | 5.7, 11.1 | 5.6, 10.5 |

The last two now assess only the dataflows that are new, abnormal in a heartbeat or unsettled, and 48 others in turns (`DataflowWorklist`). In one run of 30 s each, that
took their medians from 5.2 and 6.1 ms to 1.0 and 1.1 ms. They still index the newest heartbeats and make one pass over them. Avoiding that needs heartbeats
that omit idle replicas, and so that same watermark.

## Idle views do not cause the disk writes

Nodes with hundreds of idle views seemed to write 12 to 17 MB/s, and checkpoints were the first guess. With 1,024 views, `write_bytes` in
`/proc/PID/task/*/io` showed 0.23 MB/s for the threads that write view logs and checkpoints, and 12.0 MB/s for those that write the Raft log,
which passed only 59 kB/s to the kernel in 194 calls. That counter depends on the size of the writes that preallocated the file, as it would if Linux
counted a whole large folio for each small write. A script that overwrote 300 bytes and synced them 1,000 times on ext4 showed the same:

| Preallocated in writes of | `write_bytes` per sync | Written to the whole device per sync |
| --- | --- | --- |
| 4 KiB | 4.4 kB | 7.1 kB |
| 64 KiB | 66 kB | 6.7 kB |
| 1 MiB | 110 kB | 6.4 kB |

The device receives the same in each case, so nothing was changed.

## The limits against release 0.3.0

On nodes of 1g, 0.3.0 ran out of heap at 375 views and at 908 tables, so the limits of 1,024 indexes and 4 MiB refuse nothing that worked.
