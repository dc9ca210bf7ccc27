# A replacement at a new address never joined

**Found by** an independent model tester of the core.

**Symptom.** A replacement waited for ever if it had started before the old process was `down`, or if the old process hung.

**Cause.** Only a handshake taught peers the new address, and the next metadata about the node restored the old one. And a link stayed on
its connection to a hung process, whose kernel still acknowledged.

**Fix.** A join for a node that is not live redirects the receiver to the joining address, and closes its connections to any other. Every
node does the same when the registered address changes. A handshake alone closes nothing, or a duplicate id would cut off a live node.

**Cost.** None measured.

**Test.** `ReplacementIT`.
