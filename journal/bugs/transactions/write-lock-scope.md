# Writes that lock first locked too much

Found by an independent model tester of [the fix that introduced these locks](lock-before-source.md).

| Symptom | Cause | Fix |
| --- | --- | --- |
| `INSERT INTO orders SELECT 7, ... FROM products WHERE id = 3` waited for product 7 | Every scanned table was locked under the written value | `ScannedKeys` has the values that each scan can read. A table is locked only under those, and a write that reads nothing under its value does not lock first. |
| `40001` outside a block after another session's `ADD COLUMN` | The lock made the statement an open transaction, bound to the old schema | If the statement is its whole transaction, `LockingWrite` commits it itself, and starts over after `40001` for up to `lockstep.wait_timeout`. |
| Two `per_key` backfills deadlocked | A block locked the values in scan order. Also, a value that began to match after the search was locked out of order. | Values that the statement does not name are always sorted. An attempt that finds another value releases its locks and starts over. A bulk write holds no such locks. |
| `25000` after a write that matched no row | The lock stayed | It is released if the source returned no row. `k = NULL` sends nothing. |
| `25000` for a scan after a keyed read in a `SERIALIZABLE` query string | The first read had taken a lock | A string without writes continues at one cut. The cut follows the lock, which it keeps, so the rows that it has read are the same there. |

Not binding a lock request to the schema was rejected. A stale write would then wait for the DDL's table lock while it holds the row
lock that the DDL's session may need.

## Cost

The lock now travels with the source's first request, so a write under one value takes two requests, not three. It remains slower on a
hot value than a write that reads first: the next holder's read is answered only once the previous commit is durable, so such writes take
one replication round each, while others share rounds. That wait is what keeps them from colliding.

Updates of one row per second by eight sessions, on three local nodes that shared four cores with other work, in two runs of 4 s:

| The subquery reads | 5b6fa0c0, which reads first | Before this change | After |
| --- | --- | --- | --- |
| Another value | 1,703 and 1,579 | 275 and 227 | 1,278 and 1,259 |
| The written value | 1,547 and 1,077 | 384 and 217 | 434 and 302 |

In a block, or with other statements in its query string or pipeline, the write can still get `40001`. An unkeyed scan still locks its
table under the written value, as it does in a block.

## Test

`WriteLocksSimulationTest`.
