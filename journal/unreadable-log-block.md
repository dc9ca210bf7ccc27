# A read error in the log stopped a node for good

**Found by** reading the code, and reproduced in the simulator.

**Symptom.** With one unreadable block in a log segment, every start failed with "cannot open the write-ahead log".

**Cause.** Replay repaired wrong bytes, but passed on an error of the read itself.

**Fix.** After a failed read, replay reads the segment again block by block. If a block still fails, the log counts as corrupt from there,
and the peers refill it. The quarantine now keeps the original file and continues with a copy, since the error may be temporary and this may
be the only replica. A failure to open a file still ends the start: a descriptor limit would otherwise damage all replicas at once.

**Cost.** A node without peers that meets a temporary read error twice needs its operator, as after any corruption.

**Test.** `WriteAheadLogTest.unreadableBlockIsQuarantinedAndRepairedFromPeers`.
