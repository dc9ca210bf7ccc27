# A replaced machine kept voting

**Found by** an independent model tester of the operator's tools.

**Symptom.** Unreachable node 2 was replaced as documented, and the old machine came back. In the partition {0, old 2} and {1, new 2}
both sides acknowledged writes, and 40 of 45 rows were lost.

**Cause.** The restart rule honours what an earlier process has promised, but assumed that it promises nothing more. Raft accepted any
process with the node id.

**Fix.** Safety comes from a `FencingToken` per replica, inside the restart rule (docs/replication.md). It needs no controller and no
clock. [The first design of the rule](../../design/restart-rule.md) dropped fencing, because a delayed query of a dead process could exclude the
running one for good. Tokens are ordered, and a replica that is outranked applies the rule again, so that now costs only time. Four details matter:

- Tokens are durable before the reply. Otherwise two intact peers that restart together forget them. They have a file of their own,
  which an earlier release ignores, so the log's format is unchanged.
- A candidate discards the vote of a fenced process, because a successor that recovered through a barrier has not asked it.
- The acknowledgement of an entry batch names its process.
- The term that a reader sends to save a ReadIndex round is bound to its token.

Two live processes would outrank each other forever, so the old one must also stop. A running one exits when the metadata
names another process. A restarted one is refused in the handshake: it presents the address and the metadata version at which it was
registered, and a peer knows a later version with another address. We rejected a random id per directory, because it would also refuse
an old disk image of the same machine, which must work.

**Cost.** A restart waits for one more fsync on each peer, so a peer that cannot write at all no longer lets a replica recover. Each
group adds its tokens, about 14 bytes per node, to a batch of heartbeats. Throughput was not measured.

**Tests.** `DuplicateProcessTest` and `NodeIdentitySimulationTest`, which add duplicate processes to the random faults. Three schedules
of `RestartRuleTest` now run without tokens, as among nodes of an earlier release, because fencing ends them before the step that they check.
Each has a counterpart with tokens.
