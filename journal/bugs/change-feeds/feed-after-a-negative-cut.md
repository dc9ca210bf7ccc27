# A feed after a negative cut omitted all rows

**Found by** an independent model tester of the clients.

**Symptom.** `SUBSCRIBE t AFTER -1` confirmed the current cut, with no snapshot and no error.

**Cause.** The controller takes a negative number for the latest cut, and the gateway omits the snapshot after any `AFTER`.

**Fix.** It gets `72000`, like any other cut that is not retained.

**Test.** `ChangeFeedIT.negativeCutIsRefused`.
