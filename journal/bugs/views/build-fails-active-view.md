# A build made an active view fail

**Found by** a review of the upgrade to feature version 2, and reproduced in the simulator.

**Symptom.** A view held over half of a node's limit on view data. `REFRESH`, or raising `feature_version`, made its reads fail with `57P03` until
the build had finished. Creating a smaller view beside it failed it for good, with `53200`.

**Cause.** Beyond the limit, each node failed its largest replica. A build is smaller than what it replaces, so that was the active one, on all nodes at once.

**Fix.** `ReplicaPriority` orders the replicas: a build fails before an active view, and its statement gets `53200`. A view that cannot continue still
yields to its own repair, which could otherwise never succeed.

That alone left a race. The limit is checked every 100 ms, and a build that crossed it at its end was activated first. A replica now reports its
first cut only after a check, which runs at once so that builds are no slower.

**Cost.** A rebuild, an upgrade or a change of the partition count needs room for both generations. Before, some succeeded after an outage.

**Test.** `ViewDataLimitSimulationTest`. Its three refusals fail without the fix. Its repairs guard against the opposite mistake, a view that never yields.
The repair after a projector's death at first missed that, because a new projector replayed the young dataflow. A second case now lets its start cut expire.
