# Memory bounds of view replicas and audits

## Problem

On nodes of 1g, a view of 300 rows of 1 MB ended every node at every start: the preload read 1,024 blocks at a time, whatever
their size. `lockstep verify` ended nodes with 200 empty views, or with 500 rows joined to one of 1 MB.

A heap histogram explained the empty views. After verifying 100 of them, a node of 0.3.0 held 100 `RowDigests` and 107 MB of
`long[]`, against 2 MB before. A finished job stayed for 15 s to answer repeated polls, and its cancel callback kept 1 MiB of
digests reachable.

Reading the code showed more of the same kind. Every bound was a count, or applied to one replica.

## Wide rows

| Option | Outcome |
| --- | --- |
| Keep rows inline, and reserve memory for each operation by block size | Not built. By counting copies, one update of a 16 MiB row needs about 128 MiB. A bucket holds several keys and all their recent versions, so it has no bound at all, and ordinary data would be refused. The separator between two versions of a row, and a continuation key, are as long as the row. |
| One block per wide row | Not built. The arena's 2 MiB slabs would hold one row of 1 MB each, and every loader, checkpoint and transfer would still have to handle large blocks. |
| **Blocks of 16 KiB, referenced by digest** | Chosen. The writer never loads a wide row, and an undo record takes 33 bytes instead of the row. |

The reference is a digest and not a block id because a continuation key may go to another replica, so all must sort alike. The
threshold of 8 KiB keeps the heap for the digest map near 2% of the rows. A checkpoint of 0.3.0 is kept unless it has a wide row
inline. The directories that 0.3.0 could not open again were serving and verified 22 s after the start, and a narrow view in them
was not rebuilt.

Rows below the threshold had a related fault: a row of 4 kB that changed in its last column left a separator of 4 kB in the
directory, which is never evicted. A long separator now requires a chunk of eight times its size.

## Small changes to large blocks

A deletion of 8 bytes can load and dirty a bucket of 12 kB, so one frame can touch about 100 MB. Limiting batches by the average
block size would still not bound a single frame. Instead the writer stops after a quota of block bytes. That alone could deadlock,
because a checkpoint needed all changes applied, and only a checkpoint frees dirty blocks. So a checkpoint now stores the pending
changes.

## Costly expressions

An expression in a read may run for minutes on another thread. Inside the epoch guard it would keep every replica of the node from
freeing blocks. Such a read therefore copies one batch, leaves the guard, evaluates, and ends its page.

## Audits

The workers of one query wait for each other, so reserving memory independently on each node could deadlock. Failing and retrying
would livelock under `verify`. The coordinator reserves the nodes in ascending order instead.

Row widths are unknown until the scan, and by then every worker may have fetched 16 pages with a row of 16 MiB each. Reserving that
for every audit would serialize all of them. So scans refuse wide rows, and the audit starts again alone.

## Measurements

`ViewLimitsIT` with `-Dlimits.full=true -Dlimits.scenario=NAME`, on three nodes of 1g. The 32-core machine had a load
average of 30 to 95 from other work. The p99 is that of an unrelated page, in the worst of the phases.

| Scenario | p99 of each run, ms | Peak resident memory of each run, MiB |
| --- | --- | --- |
| `WideRows`: 300 rows of 1 MB, in a spine and a lookup | 26, 28 | 898, 840 |
| `WidestRows`: 12 rows of 16 MiB, likewise | 74, 36 | **1,589**, 898 |
| `ManyAudits`: 500 views of 10,000 rows | **187**, 33 | 870, 868 |
| `LargeKey`: 10 million rows under one key, two indexes | 67, 84 | 914, 887 |
| `OpenSnapshot`: 3.5 million deletions in 58 minutes | 14 | Not measured |

The excess memory of the first run came from shard scans, which held one 16 MiB block for each sorted run. That and the mistake
below were fixed before the second runs. `OpenSnapshot` ran with the bounds of view replicas, but before those of audits and shard scans.

`ViewStorageBenchmark 20000 10`, alternating with 0.3.0, medians with binary results. The noise exceeds any difference.

| Microseconds | 0.3.0 | With the bounds |
| --- | --- | --- |
| Read | 5.43, 4.19, 4.90 | 5.97, 4.17, 4.50 |
| Write | 13.85, 9.66, 12.62 | 15.69, 10.50, 11.83 |

A mistake: the first version summed the metadata of all replicas in every step. With 500 views, `MemoryBudget.enforce` took 218 of
the view loop's 545 profile samples. That sum now runs once per tick.

## The limits against release 0.3.0

| Input, on nodes of 1g | 0.3.0 | Now |
| --- | --- | --- |
| Index and group keys of 0.3, 1 and 3 MB | Served | The first limit of 256 KiB refused them. It is now 4 MiB |
| `max` of 4 MB; of 11 MB | Served; the node exited | Served; `53200` |
| Open transactions of 1 MB; of 10 MB | Refused at 159; at 16 | At 252; at 20 |

Raising the key limit exposed two faults. Each update of a row with a long key split its two versions, which put the whole key into the directory. And a gateway kept its last 256
remote reads per loop whatever their size, so a hundred reads of 4 MB keys ended it.
