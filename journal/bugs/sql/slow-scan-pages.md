# A scan failed if each page took over two seconds

**Found by** reading the code, after the same mistake in [snapshot transfers](../disks-and-network/slow-snapshot-transfers.md).

**Symptom.** In the simulator, with pages that arrive after 5 s, `SELECT count(*)` failed with `57P03` although every replica answered.

**Cause.** `ShardScanner` abandoned a request after 2 s when it asked the next replica.

**Fix.** Earlier requests stay valid for the 20 s of the whole fetch, and the first page wins. The delay doubles after each round
over the replicas, so that repeats do not crowd out the page.

**Cost.** One more timer per page. A page that takes over 20 s still fails.

**Test.** `DegradedNodeSimulationTest.scanAcceptsAPageThatTakesSeconds`.
