# A node's first minutes

## Problem

A [restarted node](node-return.md#what-remains) missed the latency limits for about 20 s, and saturated runs after a
restart varied by a factor of three. We had blamed the JIT compiler alone. Sampling CPU time by thread found two more causes.

All figures are from three two-core nodes with at least 13 million orders, on a busy shared machine. To compare JVM options,
two nodes with equal roles ran at the same time, one with each.

## Key filters

A leader builds a [key filter](shard-write-path.md) after enough insertions, so all 64 started together, about a minute
after a restart. They scanned eight at a time on threads that preempt the event loops, and a scan that reached its limit
was later repeated from the start. Those threads took up to 0.69 of a node's two cores, and reads queued for 7 s. This
probably explains the earlier run of 68,000 reads/s, which has no profile.

Scans now continue where they paused, one at a time per lane, at background priority. In two later restarts the same
threads stayed below 0.08 cores. The price is that insertions read RocksDB for longer; that was not measured.

## Projector state

After a restart, each first use of a key read RocksDB on the event loop: 2% of all CPU two minutes later, in stalls of 3 to
8 ms. Every 16th miss now also scans the next 24 KiB of its table, until the table is cached or an entry is evicted. The
stall probe then no longer showed these reads. The gain was not measured by itself.

## The compiler

The optimizing compiler took half a core for 35 to 45 s of traffic.

| Option | Its CPU seconds, against the default | Event loops' CPU time afterwards | Kept |
| --- | --- | --- | --- |
| `InlineSmallCode=1000` | 26 / 30; 20 / 25 | +1%; -1% | no |
| **`InlineSmallCode=500`, `FreqInlineSize=100`** | 16 / 36; 14 / 30; 13 / 26 | 0%; +2%; void, because leaderships moved | up to three cores |
| Java 25's AOT cache with method profiles, one run | 26 / 34 | No visible change, also during the warm-up | no |

The AOT cache holds profiles but no compiled code, and compiling is the cost. It would also need a training run with
traffic, and 60 MB, for each build.

One node was killed and restarted at 60,000 operations/s, with and without the two options in turn. The limits held again
8, 8 and 6 s after it was `up`, against 14, 4 and 18 s. That is a quarter of saturation; the peak load was not tried.
