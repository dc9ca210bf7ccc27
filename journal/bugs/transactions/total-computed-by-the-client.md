# A rollback discarded a total that the client computed

**Found by** an independent model tester of migrations.

**Symptom.** Under `per_key`, `BEGIN; SELECT sum(n) FROM counters; UPDATE totals SET n = n + 5000 ...; DELETE FROM counters; ROLLBACK` left neither the
counters nor their total. A second tester lost half of each name in a block that split a column in the client, and then ran more DDL.

**Cause.** The batches of a bulk write survive a rollback. Earlier releases committed the block's previous writes with them, which
[was a bug too](bulk-write-early-commit.md). They then committed only if the server saw that they may be a copy, and a literal does not show where it came from.

**Fix.** `ClientReads` records the columns that a block's queries and `RETURNING` lists have returned. Each later write counts as a copy of them all.

Counting every write as a copy of everything was rejected: any bulk `UPDATE` or `DELETE` would commit an unrelated earlier write again. So a value that was read before
`BEGIN`, or on another connection, is not recognized. The bulk write then survives alone, as the manual says, and `ROLLBACK` warns of it.

**Cost.** A block that queries a table, writes anything, and then changes the queried columns in bulk commits that write early. Each query in a block updates a small map.

**Test.** In `MovedRowsSimulationTest`, the last three cases of `rollbackKeepsTheCopyOfWhatABulkWriteRemoved` and `rollbackUndoesBothHalvesOfAColumnThatTheClientSplit`.
`rollbackKeepsATotalThatTheClientComputedBeforeItsBlock` is expected to fail.
So is `rollbackKeepsATotalThatTheClientWritesAfterABulkUpdate`, whose batches commit before any copy exists. `queryOfOneRowDoesNotLimitABulkUpdateAfterARefill`
shows the opposite fault: a block that copies nothing, but looks as if it might, is refused.
