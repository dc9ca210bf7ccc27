# The deterministic simulator

## Problem

The failures that break a promise need several faults in a particular order. A test on real processes tries a few dozen orders an hour
and cannot replay one. Roles were therefore written against `NodeRuntime` from the first commit.

## The oracle

| Option | Verdict |
| --- | --- |
| Invariants within a page, such as one version per product | Misses a page that is stale or lacks a row |
| Search for an order that explains the history | Exponential in the writes with unknown outcomes |
| Ask for each write's `commit_position` | No answer for exactly the writes that a fault interrupted |
| Mark each transaction with a row, and find the mark in replication traffic | Chosen |

With every write's log position and every read's `read_positions`, the expected rows are a direct computation, and each promise is a
comparison of vectors or rows.

## What made seeds effective

- Blocking work is atomic in a simulator, so a write followed by its fsync could never be torn. A crash now runs pending work up to its sync.
- The first runs lasted 12 virtual seconds, but state is flushed every 10 s and audited every 20 s. Half the seeds now stretch all
  intervals by 3 or 8 with the same number of operations, at about the same CPU time.
- Each seed enables a random subset of the faults, and a fault is timed within 3 ms of the start of a write.
- Views repair themselves by rebuilding, which would hide a bug. So a logged programming error, or any audit finding, fails the seed.

The profile is flat: about a fifth each for the message codec and the gateway. We kept the codec in the path, because it catches messages
that cannot be encoded or are mutated after sending, and used more machines instead.

## What it found

We expected wrong rows from the projector and the view store. The seeds found none. Every failure was in recovery:

- three faults in the restart rule's extension to snapshots and membership (restart-rule.md);
- a node that became a controller learner while cut off did not know it, so the controller could not recover (1 of 7,200 seeds). A node
  without a controller now starts a replica when a peer queries it;
- after `--unsafe-accept-data-loss`, the placement still named the lost voters, so the next normal start waited for them (4 of 60 seeds).
  Removing them from the placement was not enough, because a new leader reported its old voters before it removed them. Its first entry now does that;
- in the same procedure, a survivor that had been cut off and replaced as a controller voter still held the old membership. It and its
  replacement each became the only voter, and both led (12 of 120 seeds on the commits after 0.1.0; none of the 6 seeds in CI). Why the
  960 earlier seeds missed it is unknown. A forced recovery now needs replies from every surviving node with the controller role that
  its checkpoint names. That does not cover a replacement that joined after the checkpoint.

## Long runs

On 16 machines with 8 cores each.

| Commit | Test | Seeds | Result |
| --- | --- | --- | --- |
| `eba8415` | Cluster | 1 to 100,000 | No violation in about 15 million acknowledged writes and 21 million checked reads; 9 minutes |
| `eba8415` | Raft | 1 to 32,000 | No violation |
| `eba8415` | Lost majority | 1 to 960 | No violation |
| `a0aa99a` | Cluster, with orders that follow a product's creation | 100,001 to 116,000 | No violation |
| `a5c949d`, `b95cb3a`, `4fb43b0`, on one machine | Cluster, with corruption in open state stores | 202,001 to 211,000 | No violation |
| `b95cb3a`, on one machine | Raft | 40,001 to 42,000 | No violation |
| `7adb4d8`, on one machine | Lost majority | 1 to 1,500 | No violation |
| `19522bf`, `6a9c61f`, on one machine | Cluster, with graceful stops, lost view files and the 30 s liveness bound | 300,001 to 303,500; 310,001 to 314,000 | No violation |
| `b94434d`, on one machine | Cluster | 314,001 to 319,000 | No violation |
| `0568d94`, on one machine | Raft | 318,001 to 319,000 | No violation |
| `ee7909a`, on one machine | Cluster; DDL history | 4,100,001 to 4,102,000; 4,200,001 to 4,201,000 | No violation |

Four cluster seeds first ended in a `ConcurrentModificationException` of the test itself, when a `DROP` completed during the final check.
They pass on the same server code with that loop fixed.

## Planted bugs

`testing/check-planted-bugs.sh` plants each bug of `testing/planted-bugs.txt` and requires a test to fail. All 18 are detected:
eight by the tests of the `replication` module, and these by the cluster simulation.

| Bug | Failing seeds |
| --- | --- |
| Acknowledge before fsync (P1) | 10 of 150 |
| Commit without a quorum | 5 of 100 |
| No restart rule | 2 of 100 |
| A retried write is applied again | 15 of 100 |
| The token omits a write (P2) | 100 of 100 |
| A view publishes a cut early (P3) | 97 of 100 |
| The token omits a read (P4) | 8 of 100 |
| A build skips a shard (P5) | 24 of 30 |
| No admission for the session (P6) | 4 of 100 |
| No admission for references (P6) | 1 of 100 |

**"Acknowledge before fsync" was long detected for the wrong reason.** Any failure counted, and the planted line also made the log read bytes that
it had not written. Without that side effect, the bug passed 300 cluster seeds, because fsyncs finished before a power loss could interrupt them.
Half of the power losses of all nodes now follow up to 300 ms of slow disks, and the check requires a lost write.

The exercise found two weak tests. The last bug survived 100 seeds until the clients ordered each product right after creating it. And two
scripted counterexamples passed with the broken rule, because they gave the restarted replica no time to copy a log.

On `7adb4d8`, seeds 1 to 100 detected 17 of the by then 19 bugs. On `fee6a38` the other two needed more: no admission for references
failed 11 of seeds 101 to 350, and a reader in any term confirming the leader 6 of Raft seeds 101 to 2,000. The script now runs 300
cluster seeds and 2,000 Raft seeds.

On `6a9c61f` the script accepted 20 of 21. The early cut failed its test too, but was reported as P5 where the script expects P3. With P3
checked first, the script accepts it too. The rarest bug is a latest read that uses an earlier round, at 3 of 300.

A bug that needs a lost disk or a partition at the right instant shows in only a few seeds of 100, so the 40 seeds of CI are a smoke test.
Run thousands after a change to recovery.

## Feature workloads

The cluster seeds reached 59% of the gateway's methods (712 of 1,207), and the wrong results of 0.3.0 were mostly in the rest.
With the 15 workloads of `FeatureSimulationTest`, the CI seeds reach 93% (1,420 of 1,532).

| Question | Choice |
| --- | --- |
| One scenario or two | Two, so that the rare recovery faults keep their cheap seeds. They share the fault schedule. |
| Clients as callbacks or as threads | Coroutines. A migration or a transaction with savepoints has a dozen dependent steps. |
| Writes with an unknown outcome | A session owns its keys or its table, and abandons them with a set of possible states. Shared rows are append-only lists, or a function of a version number. No order is searched for. |
| Retryable errors | Allowed only once something explains them. A lock taken from an idle owner, and a conflict with unrelated DDL, both showed only as `40001`. |

Before their fixes, the workloads showed the ignored range in `DELETE`, the lost lock, the half-committed `per_key` transaction and the backup
without a table. They also found:

- a cursor on a view that chose its cut at the first `FETCH`;
- a change feed that omitted a progress row after a cut whose last frame was empty;
- a pipelined `per_key` block that committed one key although a statement had failed, or reported the error of a later statement;
- a block that got `23502` from the rows of another session's table, which had taken its predicted id;
- an audit that waited forever for a worker whose node had restarted within a second (1 of 400 seeds);
- `57014` after a successful `COMMIT`, an unreleased regression in query strings (6 of 500 seeds).

The first version was too weak: it missed the planted bug "a failed commit is acknowledged" in 60 seeds, because a transaction was open for
only milliseconds. With pauses before `COMMIT`, and faults timed after writes instead of after any request, 4 of 29 seeds detect it. Each of the 28
planted bugs of these workloads fails within 35 seeds.

Rows of megabytes first exhausted a 5 GiB heap, because the simulated disks and their old images are in it. A run now writes about 12 MiB. Nodes
were first sized for the widest row, and one of 1 MiB then refused a transaction of 100 kB with `53200`. They are now sized for the largest transaction.

On `c1ac445e`, with that sizing, feature seeds 3,001 to 3,200 passed.
