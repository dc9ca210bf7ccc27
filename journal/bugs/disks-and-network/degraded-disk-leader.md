# A leader with a full or slow disk kept leading

**Found by** an independent model tester of durability. The stalled table store was a suspicion from reading the code.

**Symptom.** With one disk of three full, that node's shards refused every write with `53000` for as long as anyone watched.
A leader whose fsyncs took 600 ms, or whose table store accepted no more entries, also stayed.

**Cause.** A leader left only if its log had unsynced entries and made no progress at all. A full one refuses writes and so has none,
a slow one makes progress, and the table store was not considered.

**Fix.** Each replica rates its own storage (`DiskHealth`), and followers report the rating with their acknowledgements.

| Leader | Hands over if a majority of the voters, without it, is |
| --- | --- |
| Under 256 MiB free, or a write of the log fails | Not full |
| Syncs of 100 ms, as the geometric mean over at least 5 s and four syncs; or no entry applied for 10 s | Fast: syncs of up to 20 ms, and no such fault for 60 s |

The placement's transfers to a node with such a fault are refused for the same 60 s, unless the leader is no better.
Four things keep the leadership from flapping: the gap between the thresholds, the mean that one pause hardly moves, the 60 s, and
that a sync is timed off the event loop. Without a healthy majority nothing moves, because commits would wait for the bad disk anyway.

Rejected: `SlowNodeDetector`, which needs a working controller, and caps the leaderships of a node (see [slow machines](../../design/stragglers.md));
and the `electable` flag, which also gates membership changes, so that full nodes could not have been drained.

**Cost.** A handover ends the shard's open transactions with `40001`, and the other nodes lead more shards meanwhile. A disk that
has recovered regains its leaderships only after some writes have shown that. A follower of an earlier release reports nothing: it takes
over from a full disk, but not from a slow one.

**Tests.** `DegradedDiskTest`; `DegradedNodeSimulationTest.leaderWithAFullDiskStepsDown` and `leaderWithASlowDiskStepsDown`.
