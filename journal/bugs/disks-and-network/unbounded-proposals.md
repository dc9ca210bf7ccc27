# A leader's uncommitted entries had no useful bound

**Found by** reading the code, and reproduced in the simulator.

**Symptom.** While both followers answered heartbeats but synced nothing, a leader kept accepting inserts of 50 kB rows beyond its memory budget.

**Cause.** Admission counted a request's size, about 1 kB, and not the rows that the request computed.

**Fix.** The entries of small requests count until they are applied, and have the same limit as the requests. Beyond it writes get `53000`.

**Cost.** A burst of small statements that write wide rows can now be refused as early as the same rows sent as parameters.

**Test.** `LargeWriteTest.uncommittedEntriesAreBoundedWhileBothFollowersStall`.
