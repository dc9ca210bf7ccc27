# Large entries caused elections

**Found by** an independent model tester of durability.

**Symptom.** Over links of 100 Mbit/s, three updates of a 15 MB row made leaders step down 43 times, and turned nodes `recovering`.

**Cause.** The heartbeats of all groups share a connection with the entries, and waited behind one for longer than the election timeout.

**Fix.** Bytes that keep arriving show that their sender lives. While one message from a node has been arriving for over 200 ms, that node's
silence does not count, and its followers acknowledge without being asked. The excuse ends 500 ms after the last byte, and after 30 s in any
case, because the message may belong to another group. The same run then had no step-down.

A second connection for heartbeats was rejected: a heartbeat names the last entry sent, so one that overtakes it causes a second copy.

**Cost.** Small writes on that link still wait for the large entry, 2.9 s in that run, and a few get `53000` while the log writes the entry, as they already did on fast links.
A leader that steps down without a successor while its node
sends slowly is replaced up to 30 s later.

**Test.** `SlowMessageTest`. The connection's part was checked only on real processes.

**A healthy node was marked `down`.** Its status shares the connection with the entries too, and the controller waited only 3 s for it. The
controller now grants the same excuse, for up to 30 s (`NodeTracker`). Leases do not: a node whose renewals wait as long still refuses statements meanwhile.
`SlowLinkSimulationTest.senderOfALargeRowIsNotMarkedDown` shows it.

**Still open.** Small writes to the other shards of the sender wait for the large entry: 2.6 s in the latest run, and up to 5.2 s on four cores. The
groups of a lane share their batches, so letting small ones overtake needs an order per group in the link, and a framing that can interrupt an
attachment. That was not attempted. `SlowLinkSimulationTest.writeToAnotherShardDoesNotWaitForALargeRow` is expected to fail.
