# A sole seed that had been declared dead never rejoined

**Found by** a review of the fix for [a sole seed that forked its cluster](sole-seed-forks-cluster.md).

**Symptom.** The empty replacement waited for ever.

**Cause.** It knows no other node, and only Raft messages made contact. A dead node is in no group.

**Fix.** The controller's leader sends a `LeaderAnnouncement`, with the controller's nodes, to every registered node that is silent.

**Cost.** Two messages per second to each such node, until it is removed. It needs feature version 2.

**Test.** `NodeIdentitySimulationTest.emptySoleSeedRejoinsAfterItWasDeclaredDead`.
