# Idle connections to the peer port ended a node

**Found by** a review of `PeerNetwork`, and reproduced on three real nodes.

**Symptom.** With `ulimit -n 4096`, 5,000 connections that sent nothing took all of a node's descriptors. Its table store could not open a
file a second later, and the node exited. No secret was needed.

**Cause.** The SQL port leaves descriptors to files and peers, but the peer port accepted any number of connections for 15 s each.

**Fix.** `PendingHandshakes` limits unauthenticated connections to an eighth of the reserved descriptors, which is at most 1,024. A further
one replaces the oldest that has sent no preamble, or is closed if there is none.

**Rejected**, by reasoning. If the node stopped accepting at the limit, idle connections would keep real peers out. If it replaced running
handshakes, a large cluster that starts at once might never finish one.

**Cost.** Beyond that many simultaneous handshakes, a peer dials again after 100 ms. A client that sends a preamble on each connection can
keep new peers out, but affects neither existing links nor files.

**Tests.** `PeerNetworkTest.silentConnectionsAreBoundedAndDoNotExcludeAPeer` and `PendingHandshakesTest`.
