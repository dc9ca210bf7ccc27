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
