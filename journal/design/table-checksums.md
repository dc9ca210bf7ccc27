# Checksums from the shards' row images to the views' blocks

## Problem

The [checksums of the streams](delivery-checksums.md) compare projectors with each other and with their consumers. They cannot reveal a change that every projector replica gets or computes wrongly,
as a defect would cause, or one that a view replica applies wrongly. Those waited for the next pass, up to an hour.

## What can be summed

A stored row adds the hash of its identifying columns times a combination of its additive ones, modulo 2^64. For a filter and a projection all columns identify. For an aggregate the group keys
do, and its counts and integer sums are additive, so the sum over the groups equals the sum over the input rows. Either way one row image gives its change, without any state.

In Nestmarket that covers the spines of all six views, and the lookups of customers, seller totals, review counts and sales. It leaves out `avg`, joins, and the lookups that hold only the referenced rows,
because whether a price change concerns a partition depends on all its orders. With one view partition those are covered too.

## Where the shards' side runs

None but the last was built.

| Option | Verdict |
| --- | --- |
| In the shard's apply path, with a delta per prepared transaction | It puts users' expressions on the write path, repeats the work on three replicas, and needs stored sums to survive a snapshot or a failover |
| A permanent subscriber on each shard node, which keeps the sums of recent cuts | It wakes for every cut, and each move of a shard or restart leaves a gap |
| The coordinator picks one cut for all replicas | A replica applies several cuts in one step, so it would need a sum per cut |
| **Replicas report a sum at a cut of their choice, and a stateless job reads the log since their previous report** | Built |

The job is an ordinary job of the audit, on the node that leads the shards, so the entries do not cross the network. It reads through `CutAssembler`, which puts a prepared transaction into the cut
that commits it. That class is shared with the projector, so a defect in it escapes this check, but not the audit. A failed job loses no coverage, because the next round includes its cuts. A round costs two requests per node.

Only differences of sums are compared, so nothing is stored and no format changes. The initial content of a build is left to the audit.

**A false alarm costs a rebuild, so every doubt skips the comparison:** an expression that fails on the shards' side, a row that the view stores outside its block, an error row in the view, and a replica that is
in the middle of a cut or of a span. Hashes take `1.0` and `1.00` as equal, and only a plain copy of a group key identifies, because a group may keep either form.

## Measurements

`ChecksumIT` plants faults in three real processes with a Java agent, so the product has no switch for them. It alters, loses or repeats an order, or loses a price change, in a shard's stream and in a projector (one replica, and both),
in a frame, and in a view's writer. In one run all 24 faults were logged 1.8 to 2.0 s after their writes, which began just after a round. The 12 that hit both projectors or a writer are those that the streams' checksums cannot see.
All views were repaired, and the view without a fault raised no alarm. The next pass of the continuous audit found a damaged block file.

Three nodes served 37,500 reads/s and 2,800 writes/s with two view partitions, so that every node applied every change. One profile of 70 s gave these shares of their CPU:

| Summing in the views' writers | The jobs on the shard nodes | All reading of change streams, the projectors' included | The coordinator | The streams' own checksums | Together |
| --- | --- | --- | --- | --- | --- |
| 0.64% | 0.53% | 0.32% | 0.02% | 0.15% | At most 1.7% |

All 3,046 comparisons were equal. During a bulk load into one node, the first two took 1.5% and 2.5%.

On eight machines with 250 million orders and an eighth of the full load, one profile gave the summing in the jobs, the writers and the streams 0.6% together, and the scans of the continuous audit 1.5%.
With 2 billion orders under the full load, one machine's profile gave the same shares.
A load that [builds its views last](parallel-builds.md) runs no job for its rows.

The simulations fail on any recorded mismatch, and so test for false alarms through their faults, schema changes, merged cuts and transactions on several shards.
