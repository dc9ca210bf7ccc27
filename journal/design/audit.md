# Auditing views against their tables

## Problem

Incremental maintenance never looks at a row twice, so one wrong change stays forever. The running system has to find such
a row among millions, on any replica, without false alarms, because an alarm takes a replica out of service.

## Decisions

The alternatives were rejected by reasoning, not built.

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| Reference | The batch executor over table scans | Comparing replicas with each other misses a wrong projector, which feeds them all. |
| Buckets | By row hash | By index key, one large seller puts millions of rows into one bucket. |
| Hashed bytes | The key encoding | With the row encoding, a group of `1.0` and `1.00` may show either and raise a false alarm. This was the first version. |
| Pin of a slow pass | Digest the replicas first, release their pin, and repeat at full speed on a difference | A pin for the whole pass makes replicas keep old versions for many minutes. |
| Repair | Quarantine, and also rebuild if rows differ | Copying a sibling alone leaves wrong projector state, which would cause the same difference again. |

## Measurements

Four million orders, three nodes of 2 GB, a shared machine with a load average of 40 on 32 cores. Verifying six views
took 23.8, 22.4, 23.9 and 24.7 s. In a CPU profile of the first 6 s, table scans in RocksDB took 32%, replica reads that
missed the cache 26%, and the executor with its hashing 24%.

The guess had been that the executor dominates. It does not: `orders` is scanned six times, and each row crosses JNI. So
the 2% limit on the executor bounds only part of the continuous audit's cost. Sharing one scan among all views, and
splitting one view's largest table over several loops, are the next steps; neither was tried.

## Failures

- The first `lockstep verify` after a bulk load exited with 0 although two of three replicas of the large views lagged and
  were skipped. An audit on demand now waits for replicas on live nodes, and fails if it cannot compare one.
- A test altered a block on disk, and the comparison with memory missed it. The test had also updated neighbouring rows,
  and only unmodified blocks are compared. The test now leaves the block unmodified, and the manual states the limit.
- A repair could hide a defect from the simulator's final check. The simulator now runs audits during its faults and
  fails on any recorded difference.

## Distributing the audit

One event loop computed each view and received 8 bytes for every row of every replica, so verify did not finish in 85 s on
323 machines. Now workers on the shard nodes exchange rows by key, and each replica is digested on its own node.

| Option | Verdict |
| --- | --- |
| Split the largest table, and let each worker compute the other inputs | Not built. `seller_dashboard` joins an aggregate of `orders`, which every worker would scan in full. |
| Compute those inputs once and broadcast them | Not built. The coordinator stays serial, and every worker holds all products. |
| Exchange rows by key | Built. Memory and work divide by the workers, of which there are at most as many as shards. All rows of one key meet on one worker, so the best seller bounds the speed-up. |

One million orders, three nodes of 1.9 GB on 3 cores of a busy machine, alternating after one warm-up:

| | 0.1.0 | Distributed |
| --- | --- | --- |
| `seller_dashboard`, s | 7.3; 6.3; 4.7 | 4.3; 4.2; 3.2 |
| All six views, s | 12.1; 10.2; 9.5 | 10.5; 8.2; 8.9 |
| All six views, CPU s | 27; 21; 21 | 24; 19; 21 |

Six views already filled three cores, and the exchange costs about what cheaper scans and hashing without decoding save. So
the gain is parallelism, not efficiency. The profile is flat: RocksDB 18%, replica reads 13%, and no other method above 5%.
`orders` is still scanned six times.

**The first version starved the writes.** On 64 two-core servers at 20,000 writes/s, it raised the write p99 from 0.1 to 10 s,
because every fragment of every view ran a slice in each loop iteration. Now a lane runs one shorter slice per iteration,
and backs off while the shard loop is slow (`AdaptiveCpuShare`). With 4 million orders and 6,000 operations/s on the three
cores, in one run each:

| During verify | Read p99, ms | Write p99, ms | Verify, s |
| --- | --- | --- | --- |
| None running | 4.8 and 8.7 | 15 and 24 | |
| Unpaced | 2,081 | 1,188 | 40 |
| Paced | 100 | 193 | 41 |

**Background slices were ten times longer than we assumed.** 2,048 row operations took 4 to 9 ms on a loaded node, not 0.5 ms.
They are now 96, and a replica page has 256 entries instead of 4,096. With the audit paused and running alternately at
20,000 operations/s, the read p99 was 57, 37 and 52 ms against 69, 44 and 39 ms. That machine was too noisy to show an effect
at the 10 ms limit.

**Idle CPU** was 0.06 cores per node during a pass, in both versions. An unchanged cluster now rests for an hour after a clean
pass, and then uses 0.022 to 0.027 cores per node, mostly for heartbeats.

## Slow links

On 291 servers, `lockstep verify` failed for one of six views with "an audit worker is not running its job". The coordinator
waited 20 s for a worker, but three other timeouts were shorter. `AuditNetworkSimulationTest` reproduced that message through
each of the first two. Which one occurred on the servers is unknown.

| Timeout | Failure | Now |
| --- | --- | --- |
| A consumer waited 10 s for its producer to start | A job start was lost for 12 s | It waits until the coordinator cancels it. |
| A worker dropped its job 15 s after the last poll, and polls ended once it had sent its last page | That page was lost for 17 s | The coordinator renews every lease until all workers have finished, and the lease outlasts its retries. |
| Every call expired after 2 s | With a delay of 3 s, every response was discarded | The timeout grows from 2 to 11 s. |

Workers therefore no longer wait for their exchanges to drain before they report. The cost is that the workers of a crashed
coordinator keep their memory for 70 s instead of 15.

## Hashing before the joins

The executor took over half of the CPU of `lockstep verify`. It decoded every value, copied it through each join and exchange, and
encoded it again, only to hash it.

| Option | Verdict |
| --- | --- |
| Joins over packed rows | Not built. Each join of a chain would hold its own copy of a wide row. |
| **Make a row's hash a function of the sum of its fields' hashes** | Built (`HashPushdown`). Shards hash their stored bytes, a product is hashed once, and joins carry keys and one number per input. A null hashes to 0, so outer joins need no special case. |
| One job for all views, with shared scans | Not built. By the profile it would save another quarter, but it ties the views to one cut and one pace. |

3.9 million orders on three one-core nodes, alternating, each right after a restart. The change includes a join table with open addressing
and unboxed group keys. On a noisy machine the hashing alone took the executor from 36 to 18 s, and those two to 16 s.

| `lockstep verify` | Before | After |
| --- | --- | --- |
| Elapsed, s | 69; 73; 58 | 51; 52; 48 |
| CPU, s | 165; 189; 161 | 126; 121; 119 |
| Of that, the executor | 71; 73; 66 | 33; 30; 34 |
| Table scans | 34; 38; 28 | 35; 33; 27 |
| Replica reads | 17; 21; 18 | 16; 18; 16 |

What remains in the executor is mostly cache misses in hash tables. Over half of a scan is RocksDB's iterator.

**We expected the same gain in the continuous audit, and halved its share. That was wrong.** It works for 100 µs at a time with cold caches, and
gained much less. A profile then showed that its table scans, which the share did not cover, took twice the CPU of the executor during an
aggregate. They are now charged at 1 µs per row. One pass over 200,000 orders at 20,000 operations/s, one run each:

| Version | JIT | Pass, s | CPU of the pass, s |
| --- | --- | --- | --- |
| Before: 2% without scans | Cold | 87 | 7.3 |
| 1% without scans | Cold | 166 | 8.2 |
| Before | Warm | 114 | 9.1 |
| 2% with scans | Warm | 63 | 5.8 |
| **1.5% with scans** | Warm | 110 | 7.1 |

The last two builds also had later changes of other roles. A smaller share would only find a wrong row later.
