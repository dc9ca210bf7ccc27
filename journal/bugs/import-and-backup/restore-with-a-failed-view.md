# One failed view in a restore

An independent model tester of backup, restore and import found that a view beyond a maintenance limit, such as `max` over an 11 MB value, made a restore omit every view, check and foreign key.
They were one catalog change, and one failed build aborts a change.

`SchemaRestorer` now adds the constraints first, then tries all builds together. If that exceeds a limit, it builds one view or index at a time. A view that fails is kept as
an invalid definition, with its query and indexes, like one that an upgrade cannot bind. A failed index of a table or of a working view has no such state, so it is omitted with a warning; no test reaches that case.

In the source such a view recovers by itself once the data is corrected. After a restore it needs `CREATE OR REPLACE`. A restore with a failure also loses the concurrency of its builds.

Test: `BackupRoundTripIT.aViewBeyondALimitFailsAlone`.
