# Large definitions

Found by the probes of [unmetered-calls.md](../bugs/resource-limits/unmetered-calls.md): on three nodes of 1g, a view over 150,000 rows of `VALUES` made the controller change its
leader, and ended nodes with an `OutOfMemoryError`.

## Cause

The only bound was the encoded size of the catalog, 4 MiB. But the controller plans each dataflow on its event loop, and every node keeps decoded copies of
each dataflow's plan, in which the views and tables below it are inlined. The longest wait of a controller request, on a busy machine:

| View | 30,000 | 100,000 | 150,000 |
| --- | --- | --- | --- |
| Rows of `VALUES` | 0.7 s | 1.25 s | Two nodes ended |
| Nodes of an `OR` | 0.1 s | 0.24 s | 0.57 s |

## Fix

`DefinitionSizes` counts the nodes and the constants of a definition with its inputs. The analyzer refuses one above 100,000 nodes or 2 MiB, and a change of
an input that takes a view above that. It is not the catalog's validation that refuses, so stored catalogs, upgrades and restores are unaffected.

That alone was not enough: one accepted view of 19,000 rows and 20 views of one line over it ended two nodes. So `CatalogLimits` also bounds the sum over all
dataflows, including change feeds, at about a quarter of what failed.

Cost: such statements now fail with `54000`, and each schema change measures the changed relations and the views over them. A view just below the limit
still delayed controller requests by 0.4 s, and by 1.35 s as the first statement of a new cluster.

Tests: `DefinitionLimitsTest`, `LargeDefinitionIT`.

## Concurrent builds

A review found that each statement was checked against the published catalog alone, so up to 256 concurrent builds could together exceed the limits on plans,
definitions and indexes. The checks now add what the running builds will add. They take those from the ledger, because a first attempt that reserved the size
when a build was planned missed a statement that arrived right after a failover. The test is `LargeCatalogTest.runningBuildsCountAgainstTheLimitAlsoAfterAFailover`.

## Change feeds after an upgrade

An independent model tester of the operator's tools found a regression: a catalog of the previous release that exceeded the limit refused every change feed,
even of a table with one column. Feeds may now always use an eighth of the limit, which is far below what ended a node. Such a catalog still refuses DDL
that enlarges a plan, as the upgrade steps say. The test is `smallChangeFeedOpensBesideRestoredPlansAboveTheLimit`.
Its first form passed without the fix: the catalog exceeded only the limit on bytes, to which the feed of a plain table adds nothing.

## Repeated rebuilds

Thirty concurrent `REFRESH` statements of the view of 19,000 rows ended two nodes of 1g. They add nothing to the catalog, but each generation has its own plan,
and stays for 10 s after it was replaced. A build with large plans now waits while building and retired dataflows hold over half of the limit. Repairs
and rollbacks do not wait. Such a view can then be rebuilt about three times in 10 s, and cursors on three old generations delay the next rebuild until one closes.
A first attempt exempted every rebuild of a lagging index, and planned the waiting ones again for each catalog version. The nodes still ended.
An independent model tester then showed that one refresh and an unrelated idle reader blocked the `TRUNCATE` of a table with a view of 3,000 constants. So a build that
needs at most a quarter of the remaining limit does not wait.
The test is `rebuildsOfALargePlanWaitForEarlierGenerations`.
