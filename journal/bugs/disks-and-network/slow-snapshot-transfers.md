# Snapshots never finished over a slow link or from a slow disk

**Found by** an independent model tester of durability.

**Symptom.** At 20 Mbit/s a replaced node received 715 MB for a table of 40 MB and stayed `recovering`. A node whose fsyncs took
600 ms could not be drained.

**Cause.** The receiver repeated its request every 400 ms, and each repeat was answered with the whole chunk. It gave up after 2 s
without a first chunk or 5 s without a later one, and started again from nothing.

**Fix.** A repeated request is answered with a small `SnapshotStatus`. That travels behind the chunk, so "sent" without the chunk proves a
loss, and only then does the receiver ask for another copy. "Reading" renews the timeout, and "unknown transfer" ends the wait at once.
The timeout is 60 s of silence. The short ones remain where another node leads, or where a source that was picked at random has never
answered. The receiver also polls while it writes, so that the sender keeps the snapshot open.

**Cost.** One new message, which is sent only to a peer whose request shows that it knows it. A source of an earlier release still repeats
chunks, and if it restarts during a transfer and leads again, the receiver waits 60 s.

**Tests.** `SlowSnapshotTest`; `DegradedNodeSimulationTest.replacedNodeCatchesUpOverASlowLink` and `nodeWithASlowDiskCanBeDrained`.

**A second cause.** Another tester measured 153 MB for the 40 MB at 10 Mbit/s, and no end within 300 s at 5 Mbit/s. The chunks delay the
heartbeats, so `LogCopier` took the leader for lost, and repeated its request every 300 ms; each answer carried entries. Now a replica that is
behind the retained log gets none, and the repeats back off to 4.8 s, which is also what a lost request can cost. At 5 Mbit/s the node was then
ready after 102 s and 58 MB. `SlowSnapshotTest` checks the omitted entries, but not the backoff.
