# A change of a shard key cannot be atomic

A known issue, still open. Under `per_key`, a moved row is briefly visible under both values, and a crash can leave both.

## Why

The insertion and the deletion are entries in two shards' logs. Each shard commits alone, and an entry is final and visible to keyed
reads once it has. So one of the two comes first, and the session's node can die in between:

| Order | A read or a crash in between |
| --- | --- |
| Insertion first | Both rows |
| Deletion first | No row, and a crash loses it |

Hiding the first entry until the second commits needs a durable record of the pending move, a decision that survives the session's node,
and keyed reads and cuts that wait for it. That is a two-phase commit across shards, which Lockstep does not have. Recording the move
with the insertion, for the destination's leader to finish, would repair a crash, but not the reads, and the source's lock would have to
survive a leader change. Refusing the statement would not help either: the application would then run the same two transactions.

## Sparing only the readers

After a crash between the commits, both rows are committed data, so no rule for reads can hide one. A later review asked whether at least the short
overlap without a fault could be hidden. It could, but each way breaks another guarantee, so none was built:

| Readers | Design | What it breaks |
| --- | --- | --- |
| Views, scans and feeds | No cut may have one entry without the other | A cut is a prefix of each log, so the destination's position must stand still until the deletion commits. A slow or dead source shard then holds up every later write of a healthy shard, and overlapping moves may leave no valid cut. A timeout shows both rows again |
| The same | The insertion names the old row, which readers of the cut then skip | Every scan and projector would apply one shard's entry to another's rows, and would have to bring the row back if the deletion fails. That is the pending record above |
| Keyed reads | A read of the old value waits during the commit | Reads never wait for a lock. They would for 10 s if the session's node died. One keyed read never returns both rows anyway |

Two values on the same shard could move in one entry, as a batch of a bulk write does. That covers one move in as many as there are shards, and
an application cannot rely on it.

## Test

`movedRowIsNeverVisibleUnderBothKeys` and `crashDuringAMoveLeavesOneRow` in `PerKeyAtomicitySimulationTest` are expected to fail.
They were marked as intermittent because they polled with a scan. A scan waits for a cut, and under the test's message delay one took
100 ms, which in most seeds hid the 50 ms between the commits. They now poll with keyed reads, and show the bug in each of 120 seeds.
