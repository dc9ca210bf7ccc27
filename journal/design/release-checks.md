# The checks of release 0.4.0

## Problem

Nearly every protocol had changed since d454a023, and the seeds of CI had missed all three simulation failures that longer runs had found. So we ran fresh seeds, the planted bugs and the
reproductions of earlier bugs again. One machine of 32 cores ran them beside the last fixes, so **they cover several commits, and none of them is the last one**.
[The promise check](promise-check.md), [the random statements](random-statements.md) and [the comparison of speed](release-comparison.md) have their own entries.

## Fresh seeds

| Simulation | Seeds | Commit | Failures |
| --- | --- | --- | --- |
| Cluster | 2,000 | d6aa9443 | 1 |
| Feature; with small memory | 2,000; 2,000 | d6aa9443 | 0; 1 |
| Constraint | 2,000 | d6aa9443 | 1 |
| Fresh reads, DDL history, deadlocks | 2,000 each | d6aa9443 | 0 |
| Raft, leases, locks, lost majority | 2,000 each | 98c3e33a | 0 |
| Placement | 2,000 | 98c3e33a, a4961a4a | 0 |
| Shared lookups | 200 | a4961a4a | 0 |
| Joined column layouts, partition restores | 100 each | 98c3e33a | 0 |
| Transfer | 13,000, of the 20,000 that we had planned | d915f1d7 to dbc1b814 | 2 |

The failover and large cluster simulations ran only their seeds of CI. No failure was a wrong answer or a lost write.

| Seed | Symptom | Outcome |
| --- | --- | --- |
| Cluster 1101717 | A projector with an old disk logged a programming error | It recovered as intended, but threw the wrong exception. Fixed |
| Feature 1101978 | `ALTER TABLE` failed with `72000` | The check of a new constraint did not start again at a newer cut. Fixed |
| Constraint 1101957 | `53000` for two minutes | The test's last transaction exceeded a node of 1 MiB. It now writes the same keys in batches, and also requires the pool to end empty |
| Transfer 1010713 | `FETCH` failed with `24000` | It was planned again after its view had been rebuilt. Fixed |
| Transfer 1200904 | All views were rebuilt without a fault | [Open](../../docs/known-issues.md#errors-and-outages) |

About one seed in 7,000 failed, so more seeds would find more.

## Planted bugs

Every entry of `testing/planted-bugs.txt` was detected once, most at 509f00e0 and the later ones when they were added. The first pass missed five. Four were outdated duplicates that a merge had
kept beside their replacements. The fifth showed a test that had become weaker: a later feature retains cuts for 6 s, which covered its lag of 4 s. A new case lags for 9 s.

## Reproductions of earlier bugs

Of 114 scripts that each reproduce a reported bug on real processes, 112 pass at 98c3e33a. The other two show known issues: a lagging view stops with a dead shard, and an identity column needs the controller.
We ran copies with these changes:

| Change | Reason |
| --- | --- |
| Write `create-cluster`; grant `READ` to a new user | Upgrade steps of this release |
| Start three clusters with `session` | They lose the controller, which `latest` needs |
| Expect `'É' ~* 'é'` to be true | A new cluster folds Unicode case |
| Try more delays before pausing a node during a `TRUNCATE` | The script's five delays missed that window in two runs, and seven longer ones in a third |

## Upgrades

The programs of d5575df, 5b6fa0c0 and d454a023 each wrote 36 relations with about 453,000 rows on three nodes, and were stopped cleanly or killed under writes. 98c3e33a opened all of those
directories with every acknowledged row, accepted their tokens, passed `verify`, and restored their backups with equal contents.
