# BEGIN committed the earlier DDL of a query string

**Found by** a review of the manual's exceptions to atomicity. It is partly fixed.

**Symptom.** After `CREATE TABLE t (...); BEGIN; INSERT ...; ROLLBACK` in one query string, `t` existed. PostgreSQL takes the earlier statements into the block.

**Cause.** [`BEGIN` ended a part of the script](ddl-in-a-failed-query-string.md), so that the script could not restrict its block.

**Fix.** If only DDL and reads precede it, `BEGIN` leaves the DDL provisional. That is the state of a block that has run the same DDL and then used it, so commit
and rollback are unchanged. A block often chooses `per_key` or its modes just after `BEGIN`. The DDL still commits at that point, as long as the block has
done nothing else.

**Cost.** The changed relations stay locked until the block ends. A block that turns to `per_key` after other work is restricted as if it had run the DDL itself.
An independent model tester found that a `SHOW` counted as such work, and that `SET transaction_isolation` got `25001`. Both are fixed.

**What remains.** Each of these would refuse scripts that work today:

| The DDL still commits | Otherwise |
| --- | --- |
| If the script has written or locked rows | The block could not use another shard key value. Deciding at its first write fails too: if both happen to use the value 1, a later `ALTER` and `UPDATE` of the script's table would get `25001` |
| Under `per_key` | A bulk write after a widened type or a dropped constraint would get `25001` |
| If the block changes its modes | It would get `25001`, as an isolation level does in PostgreSQL |
| Before `ALTER SYSTEM` or `SUBSCRIBE` | They would have to be refused: the first cannot be undone, and the second would hold the locks for as long as its feed runs |

**Test.** In `QueryStringSimulationTest`, `beginTakesEarlierDdlIntoTheBlock` and `errorInABlockRollsBackTheDdlBeforeIt` failed before the fix, and
`ddlBeforeABlockDoesNotRestrictItsSettings` guards the scripts. `errorRollsBackDdlBeforeTheEndOfAPart` is the expected failure.
