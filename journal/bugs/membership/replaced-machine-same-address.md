# A replaced machine at its replacement's address took the id back

**Found by** a review of the fix for [a replaced machine that kept voting](replaced-machine-keeps-voting.md).

**Symptom.** The old machine restarted under the address that its replacement advertised, and joined. The replacement exited.

**Cause.** The controller took every new process at a node's address for a restart.

**Fix.** Only one process runs on a data directory. So `DuplicateProcessDetector` holds the join of a process with data while the
registered one still reports, and refuses it after 10 s. If the replacement is stopped, the old directory cannot be told from a restored
image, which must work; the restart rule makes that safe.

**Cost.** A node that restarts within a second of its last heartbeat waits for the rest of that second. Until it exits, the old machine
can make the replacement's controller replica repeat the restart rule.

**Test.** `NodeIdentitySimulationTest.replacedMachineDoesNotDisplaceARunningReplacementAtItsAddress`.
