# Running statements failed beside another session's DDL

Found by an independent model tester of the core. `StatementRestartSimulationTest` has the cases.

## `SELECT *` failed with 0A000

An unprepared `SELECT *` beside `ADD COLUMN` got "cached plan must not change result type". The gateway writes the RowDescription before it runs
a query, and a restart after a stale plan treated those columns as fixed.

Output stays buffered until the protocol requires a flush. So the restart now takes the description back and writes the new one, in the simple protocol
and for an unnamed statement of which only the portal was described. If the description has been sent, the statement gets `40001`. Describing later
would have needed a check in every writer of rows, including the page read.

## An identity insert failed with 42P01

An insert that had passed its check of table locks asked the controller for a sequence range, after another session's provisional `DROP TABLE`. The
controller answered from that catalog. `nextval` and `setval` now wait for the newer catalog, and then for the lock as usual.

## A shard key update failed with 25000

Found by an independent model tester of the clients. Rows of a referenced table cannot move, and the update was planned with another session's
provisional foreign key. `TableLock.blocksWrite` now makes it wait.

## Cost

None for statements that meet no DDL.
