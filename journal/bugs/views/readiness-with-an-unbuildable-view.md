# Readiness with a view that cannot be rebuilt

An independent model tester of backup, restore and import found that no node became ready after an upgrade from 0.3.0, if one view took `max` of an 11 MB value. The old checkpoint failed with "has wide rows", which a
rebuild normally repairs, so the nodes waited. Every rebuild exceeded a limit that 0.3.0 did not have, but nodes learned only the failure of the active dataflow.

The controller's leader now remembers the limit that a rebuild exceeded, and reports it for the failed dataflow (`DataflowHealth.resolveFailure`). Nodes do not wait for such a view, and
its readers get the limit and the remedy instead of "being rebuilt". This covers every failure whose repair meets a limit. A new leader learns the limit from its first rebuild.

Test: `AutomaticRebuildTest.limitThatTheRebuildExceedsIsReportedForTheFailedDataflow`.
