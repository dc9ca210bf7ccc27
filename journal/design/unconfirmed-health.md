# Status that the node could not confirm

An independent model tester found, in Chromium, that the console, `lockstep.nodes` and the metrics showed two killed nodes of three as `up`.
The console also said "All views are in step" while its node was paused or every read of a view failed, gave a recreated view the old
audit, and raised an alarm after a view or an index was dropped. Readiness after a pause was a suspicion from reading, which the simulator confirmed.

| Cause | Fix |
| --- | --- |
| Only the controller changes a node's state, so without it the last state stayed | Without contact or a lease, live nodes read `unknown` and shard leaders null |
| A shard replica stays caught up once it has been, and after a pause readiness waited only for views | `CatchUpTracker` also waits until the shard replicas have applied the cut at which the interruption ended |
| The console's request had no timeout | After 5 s without an answer, it says so and hides the last status |
| The errors of rows were reported nowhere | View replicas report them, and `lockstep.view_builds` has `read_error`. It also covers one partition without a live replica |
| The console listed retired generations, which have no positions | It omits them |
| Audits were matched by name | An audit records its relation's id, and `lockstep.audits` has `is_current` |

## Cost

- A program that selects `state = 'up'` finds no node during a controller outage. The driver and the benchmark now also accept `unknown`.
- The shard replicas share the 30 s limit of the wait for views, after which the node is ready anyway.
- A corrected row's error is reported until it is vacuumed: about a second, or as long as a transaction pins an earlier cut.
- After a rebuild, the console shows the audit as pending until the next pass.

## Test

`HealthReportSimulationTest`, `CutOffNodeSimulationTest.deadMajorityIsNotReportedAsUp`, and four tests of `BrowserFaultIT`.
