# The sum of the memory pools

## Problem

Every pool grants one item of any size when it is empty, and a node of 1g has 465 MiB of heap. `MixedLargeLoadIT` runs 32 sessions with the largest statement
of every kind, beside a rebuild, `verify`, a backup and a feed of 16 MB rows. That ended a node in every run.

## Options

| Option | Verdict |
| --- | --- |
| A strict limit on the sum | It deadlocks: a transaction holds its write set while it waits for a computation or a log entry |
| Admission by the heap in use after a collection | Not built. Only a full collection gives the live size, and a role can add 130 MiB before the next one |
| **Wait at a limit, and grant one request anyway after a delay** | Chosen. A deadlock costs the delay, and a statement that runs alone is never refused for the sum |

The bound is therefore not strict. Memory that clients hold cannot be waited for, so its growth is refused instead.

## Measurements

Three nodes of 1g on eight cores, 60 s of load per run. The projector was rewritten between the second and the third row.

| Rule | Runs that ended a node | Most live after a full collection, MiB |
| --- | --- | --- |
| Large requests wait only for transient pools; sessions ignore the sum | 2 of 2 | 446, 454 |
| A soft limit of 1.5 reserves, and a limit on what sessions hold | 0 of 2 | 426, 404 |
| The same, with sessions held to half the reserve under pressure | 2 of 2, one with 4 MiB regions | 444, 460 |
| Also a limit of 2.25 reserves that includes the wide rows of projectors, views and audits | 0 of 3 | 420, 400, 415 |
| The same with two thirds, because half refused two sessions that read the widest rows. So did this | 0 of 3 | 438, 425, 424 |
| **Half, or a quarter beyond the largest other pool of sessions.** These runs were on a shared machine of 32 cores | 3 of 4 | 442 in one |

In the heap dump of the third row, about 205 MiB were counted. A projector held 130 MiB more for one row, and a view read and an audit 30 each.
Under this load most large statements are refused, the nodes run about 450 full collections, and an unrelated page has a p99 of 380 to 680 ms.

The margin is thus only 30 to 60 MiB, and the problem was not solved until [a later change](../bugs/resource-limits/mixed-large-load.md). With the heap cut to 420 MiB, a dump showed 60 MiB of frames that two stages had not yet written,
30 MiB of operator state and 45 MiB of changes and store batches. A projector counts against the reserve only while it holds its input, and these outlive that. `large_arrays` and `write_sets`
also reached 156 and 158 MiB, because a peer's message and a finished write set are counted without asking. A Bind message of 31 MiB
lay in an array of 48 MiB. A portal also kept its sent rows, which alone let 30 idle transactions end a node. With that fixed, one of three finished runs on that machine still
ended a node, at the small size.

## The collector

G1 needs contiguous regions for an array of 63 MiB. It ran full collections of 90 to 200 ms with only 180 to 270 MiB live. With rows of 16 MiB it ran none, but threads took
50 to 110 ms to reach a safepoint; loops, blocking threads and background threads were all among the late ones. The table has an unrelated page's p99 in ms
while the data is written, from one run each.

| Collector | Transactions of 63 MiB | Rows of 16 MiB |
| --- | --- | --- |
| G1 | 160 | 108 |
| G1 with regions of 4 MiB | 99 | 220 |
| ZGC, beside other work on two of the cores | 203 | 251 |

Neither alternative is better in both, so G1 stays as it is. Removing these pauses needs log entries and rows that are not one array.
