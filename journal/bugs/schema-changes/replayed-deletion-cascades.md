# A replayed deletion cascaded through a new foreign key

**Found by** an independent model tester of [the replay of `per_key` commits](ddl-between-per-key-commits.md), which caused it. No release had it.

**Symptom.** A block deleted a cart and moved its items to another, for each of 3,000 customers. During its `COMMIT`, another session added a cascading
foreign key from the items to the carts. Both succeeded, and up to 644 items were gone.

**Cause.** The remaining values ran again under the new schema. The replay checked only that the table had children both before and after, so with
an earlier child table the `DELETE` now removed the items before the `UPDATE` could move them.

**Fix.** A `DELETE` runs again only if the cascading keys of all tables that it can reach are the same. Otherwise the commit reports its partial outcome with `08007`.
New and dropped tables do not count: a second tester showed that they stopped commits needlessly.

**Not covered.** The comparison is with the schema under which the statement was prepared. From reading, it would miss a change that precedes the
statement's first run and is reversed during the commit.

**Test.** `PerKeyCommitSimulationTest.deletionRunsAgainOnlyWithTheSameCascades`.
