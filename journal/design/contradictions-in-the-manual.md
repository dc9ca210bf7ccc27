# The manual contradicted itself in 29 places

An independent model reviewer listed the promises of the manual, and the pairs that disagree. Where the stronger statement was broken by a
bug, that bug has its own entry. Otherwise the text was corrected.

| Subject | Outcome |
| --- | --- |
| DDL that commits earlier writes; refills seen empty | [Fixed](single-commit-point.md), also [in query strings](../bugs/schema-changes/ddl-in-a-failed-query-string.md). Scripts with several shard key values still commit in parts, and the promise now names them |
| Subqueries read before the lock | [Fixed](../bugs/transactions/lock-before-source.md) |
| A majority of empty disks | [Fixed](../bugs/forced-recovery/empty-majority.md) |
| No promise depends on a clock | Untrue for advisory locks and leases. The guarantees name the promise that does |
| A wrong cached value that is never reported | A bug of the audit |
| Every write is in every view within 30 s | Not weakened. A view that has failed or lags is a known issue |
| A key move shows both versions of a row | Not weakened. It is a known issue |
| "Never refused", "always up to date", "always runs", "any number", "any depth", "any key column", "no errors" at `SIGTERM`, "without blocking writes", "one at a time", "`0A000` for everything else" | Loose summaries of rules that the same manual states exactly. They now agree with those |
| View memory of 178 or 119 MiB | The first was stale: `MemoryPlan` moves up to a third to the reserve |
| Rows of 20 or 39 MiB; cuts for 60 s or 60 minutes | Different limits: maintained against read rows, and unheld against held cuts. Each now says which |
| `INTERSECT` in a view | It works, as `ReleasedDataIT` shows, and is now listed |
| The errors that write nothing | The guarantees lacked `40P01` and `53200` |
| Rolling upgrades and old formats | True from feature version 1 and 0.3.0 on, as the page now says |
| `CACHE` | It has no effect on any result, as the page now says |
| Ready means caught up | A node waits at most 30 s for its views, so that one failing view cannot keep it out of service |

Three more pairs set the manual against the project's original specification. The manual already stated the conditions of the promises, that a scan
covers every acknowledged write, and that a transaction has one shard key value.
