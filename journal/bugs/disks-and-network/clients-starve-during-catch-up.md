# Clients starved on a node that was catching up

**Found by** the local repeat of [seed 9137](../../design/fault-testing.md#local-repeats-of-the-seeds-7301-and-9137), on 6b861440.

**Symptom.** `AvailabilityChecker` failed: one node answered its first `'latest'` read of one view 31.1 s after all nodes were `up`. No recorded
request timed out or was refused in that period. The probe sends 13 writes and four reads through each node in sequence. On this node the writes took 25 s, and
even a `SHOW` up to 1.8 s, so the last read was sent after the limit. Other programs were not the cause: the node had 93 to 97% of its core.

**Cause.** `DispatchQueue` gave clients a slice as long as the loop's other work, but at most 1 ms. While views catch up with cold code, an iteration takes tens of
milliseconds, and one turn uses up the slice. So a request waited for about one iteration per queued connection. We measured this in a shorter schedule with
temporary counters, not in the failed run itself. The worst node ran 975 slices in 40 s, with up to 109 connections queued.

**Fix.** Connections with a request or two get half as long as the other work took, up to 25 ms. Pipelines, and iterations of up to 2 ms, are unchanged.

| One run each; this trial also lengthened the slice of pipelines | Before | After |
| --- | --- | --- |
| The worst node's longest wait for a turn in each second, median | 1,988 ms | 171 ms |
| Median write through the worst node | 2.12 s | 0.87 s |
| The same through the other nodes | 0.33 to 0.41 s | 0.61 to 0.76 s |

**Cost.** The loop's time comes from replication and views. In the saturated schedule of seed 7301, the recorder completed a fifth fewer writes, their median rose from
0.14 to 0.21 s, and 38% instead of 32% of the background load timed out. In all three pairs of runs the nodes were all `up` later, by 9, 51 and 81 s. Drains and partition counts
differed within the pairs, so these figures are rough. Throughput without faults was not measured.

**What the passes show.** Both schedules passed once with the fix. That is weak evidence for it, because a later `up` also starts the 30 s on warmer nodes; the table is the direct evidence.
Seed 7301 needed 29.3 s both before and after. Before, the time went to `'latest'` reads that took up to 14 s, which the fix does not address.

**Test.** `DispatchQueueTest.sliceOfShortTurnsGrowsWithTheOtherWork`.
