# Readers lost their cut after a rebuild, a drain or merged cuts

**Found by** an independent model tester of histories (rebuilds and repartitioning). The drain and `MergedCuts.compactBefore` were suspicions from
reading the code, and both reproduced in the simulator.

**Symptom.** A cursor or read-only transaction failed 10 s after its view was rebuilt, as soon as its only replica had moved, or after the
history retention if its view merged cuts. Such a cut should last 60 minutes.

**Cause.** Only view nodes knew of pins. The controller removed a retired generation after a fixed time, and a moved replica once its
successor had caught up. It also compacted old spans into one that skips every earlier cut.

**Fix.** Each view replica reports the oldest pinned cut that it can serve. `PinRetention` keeps a retired generation, or a departing replica,
while that is needed, and `CutMerger` compacts only before it. A retired generation loses its projectors after 10 s as before, since an
exploding join may be why it was replaced. An old controller ignores the new field and an old replica reports no pin, so no feature version is
needed.

**Cost.** A replaced or dropped generation keeps its memory and disk while any cut at which it was readable is pinned, even by a transaction
that never reads it. A drain waits if no other replica has the cut. Both end after 60 minutes. Spans accumulate while a pin lasts.

**Tests.** `SnapshotLifetimeSimulationTest`, and `MergedCutsSimulationTest.pinnedCutOutlivesTheHistoryRetention`.

## A pinned generation failed a live view

**Found by** an independent model tester of views, as a lead. On nodes of 1g, a dropped view with 36 keys of 1 MB in its directory was pinned by a
read-only transaction. A live view that grew to 56 such keys was then discarded on every node, although it fitted alone.

**Cause.** `MemoryBudget` failed the largest replica, whatever its use.

**Fix.** It fails retired replicas first, if the others fit. Such a replica reports no pin, so the controller removes it. Its readers get the error of
an expired cut. Cached blocks need no such rule: those that nobody reads are the first to be evicted.

**Test.** `SnapshotLifetimeSimulationTest.droppedViewReleasesItsMemoryBeforeALiveViewFails`.
