# DNS lookups stalled the log

**Found by** an independent model tester of the libraries' use.

**Symptom.** While the name servers did not answer, one node's crash stopped all writes on the others for 19 s.

**Cause.** Each link to the dead peer looked its name up on the pool that also writes the log, and 48 links took all 48 threads.

**Fix.** `AddressResolver` makes one lookup at a time per address, each on its own thread. A small shared pool would have let the dead
peers' lookups delay the reconnection to live ones.

**Cost.** One thread per peer address while its lookup runs.

**Test.** `DnsOutageTest`.
