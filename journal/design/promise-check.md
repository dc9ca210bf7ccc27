# The independent promise check of release 0.4.0

## Problem

Nearly every protocol changed in this release, so the [earlier fault runs](fault-testing.md) say little about it. They also predate P8 and P9, and ran at low rates.
Three changes had only their authors' tests: large log entries that are handled off the event loop, the hand-over from a slow disk, and the release of an ended node's locks.

This check took its promises from the manual. Its author had written none of the server, and its recorder and checkers share no code with the server or with
`io.lockstep.testing.faults`. They are not part of the repository.

**The question for separate machines.** Do P1 to P9 hold when one, most or all machines really lose power, and when they are partitioned or have slow disks, at a load that four shared cores cannot
produce? Five servers are the smallest cluster in which a majority of the nodes can fail while some shards keep theirs.

## Method

Clients with their own implementation of the protocol record each request, its answer and both times. The cluster alternates between `latest` and `session` about every half minute,
some sessions set a mode of their own, and sessions pass tokens to each other and reconnect with them. Other clients rebuild and replace views, alter tables, follow change feeds and take backups.
Every write logs its id under a version of its key, so the final tables give the order of commits and the outcome of each unanswered write. Two checkers then read the record.

| Workload | What the checker requires |
| --- | --- |
| Accounts, products and lists, with 43 queries, of which some sort, filter or sum by a joined value | The rows equal a model at the log positions that the read reports. Those positions cover the session, its tokens and, under `latest`, every earlier acknowledgement. |
| Transfers among up to 12 accounts on several shards: pipelined, interactive with the new values computed by the client, or found by a scan | The transfers have a serial order. Each view, scan, read-only transaction, feed and backup shows a prefix of it, and a keyed read shows every transfer that any earlier read has shown. |
| Transactions of 63,000 changes on each of one or two shards | A small write that queued behind their lock finds the last rows and keys of the entry. Every read shows all rows at one version. |
| Claims, releases and moves of 48 values of a global `UNIQUE` | The holders of a value never overlap in real time. `23505` needs a possible holder, and a lookup finds a certain one. |
| Children whose parents are created and deleted, with and without `CASCADE` | No read has an orphan, `23503` needs a cause, and the final rows follow from the committed operations. |
| Probes of every shard and node | None fails for 30 s while all nodes are `up`. |

Each run ends with `lockstep verify` and a look at the audit's results. Some add `lockstep bench run`, which checks its own answers.

Local nodes have a network namespace each, and most have a block device that drops unsynced writes when it loses power. They shared four cores with the clients, on a machine with a load average of 60 to 200,
and ran without the optimizing compiler unless noted. The faults were kills, crash loops, `SIGTERM`, pauses, full, partial and one-way partitions, packet loss, resets, old and empty disks, and power losses of one, most and all nodes.
Three kinds aimed at the new changes:

- Fsyncs that hang or take 60 to 700 ms, move from node to node, or coincide with a drain, a kill or a pause during the hand-over.
- A power loss of all nodes after their fsyncs have hung, so that any acknowledgement without an fsync loses data.
- A running node that refuses its peers' connections. They take its process for ended and release its locks, while its sessions go on to commit.

## Can the checks fail?

| Planted | Reported |
| --- | --- |
| 33 changes of a passing record of the transfers and constraints, and a backup with half a transfer | Each under its own name |
| 9 changes for the checker of positions, including an old generation after a rebuild and an outage | All |
| A server that acknowledges before its fsync | Lost writes in both records, after a power loss with all disks hung |
| Six bugs in one server: a commit omits its third key, an entry of a global index is not locked, children and fences ignore each other, a read ignores its token, a commit does not wait for the staleness bound, and a large entry does not update the row cache | Partial transactions, duplicates, orphans, stale token and `latest` reads, and stale rows after large transactions |

## Runs

| Commit | Nodes and load | Faults | Acknowledged writes | Checked reads | Result |
| --- | --- | --- | --- | --- | --- |
| b00a97ff | 3 | 3 | 11,934 | 49,166 | Passed |
| b00a97ff | 4, with the benchmark at 6,600 reads/s | 17 | 28,198 | 130,269 | Passed |
| d915f1d7 | **5 machines** of four cores at 92%, with the benchmark at 52,000 reads/s and 2,100 writes/s | 12 | 57,466 | 295,640 | Passed, apart from [a fault of the check](#faults-of-the-check-itself) |
| e58bd3b0 | 3, with five power losses of all | 23 | 60,488 | 270,001 | Passed |
| bbc02a84 | 5, with partitioned views and projectors | 10 | 11,495 | 41,062 | Passed |
| bbc02a84 | 3 | 16 | 36,946 | 191,373 | Passed |
| bbc02a84 | 3, two of them with two shard lanes | 10 | 48,377 | 189,488 | The checkers passed. **A node needed 247 s to be `up`**; the harness allows 200 |
| de689382 | 6, with dedicated roles | 13 | 38,406 | 130,685 | **Failed P1's 30 s**, and a large write got no answer for 70 s meanwhile |
| de689382 | The same: a kill, and later the loss of another disk | 2 | 28,104 | 98,717 | **Failed P1's 30 s** |
| de689382 | The same, with the optimizing compiler | 2 | 20,359 | 75,720 | Passed |
| a45ae3ef | 3, with the benchmark at 4,700 reads/s | 20 | 40,624 | 215,100 | Passed |
| dbc1b814 | The same | 14 | 29,777 | 151,314 | Passed |
| dbc1b814 | **5 machines** of four cores at 89%, with the benchmark at 54,000 reads/s and 2,200 writes/s | 10 | 36,994 | 208,335 | Passed, apart from [a fault of the check](#faults-of-the-check-itself) |

The counts omit the benchmark's traffic, and 24 reads that allowed too many states to check. Two further runs on d915f1d7 were stopped at the deadlock below, so their records were not checked. **No run lost a write or gave a wrong answer.**

| Promise | Checked in those runs |
| --- | --- |
| P1 | 449,168 acknowledged writes, 117,705 probes, and 33,385 reads more than 30 s after all nodes were `up` |
| P2 | 192,037 reads with another session's token |
| P3 | 1,188,703 reads. Views that sort, filter or sum by a joined value had 201,907 |
| P4 | 1,074,103 reads |
| P5 | 33,758 reads of a replaced view or during a rebuild, beside 622 rebuilds and other schema statements |
| P6 | 194,577 cuts, and 20,936 searches for orphans |
| P7 | In each of the two stopped runs, a row was changed in a view's files with valid checksums. The audit reported it 36 s after the node's start. The node served the wrong row until then, and never afterwards. |
| P8 | 907,291 reads |
| P9 | 125,441 transfers, 323,702 reads, 122,691 states of a feed, and 65 backups |
| Definite errors, linearizable keys | 73,367 refused writes, and 308,311 keyed reads |
| Constraints | 81,347 checks of unique values, and 75,834 writes of parents and children |
| Large entries | 1,260 transactions, and 22,370 small writes on their keys |

Two more workloads on bbc02a84 compared views with their queries in one read-only transaction, and found no difference. One had 27 builds over 600,000 rows, each with a kill, a hung disk or a
cancellation, and 58 comparisons. The other had 2,841 pages of nine views by price during repricing and 10 faults. The first reported a row that was left out of its query, and the second a server whose builds skip a shard.

After six kills of a lock holder's node, the 18 waiters got their locks in 0.06 to 0.81 s. Three took over 0.5 s, on the saturated cores.

## Findings

### A deadlock of all projectors of a node

After a power loss of all three nodes, one stayed `recovering` for over seven minutes, with no log line and no lagging view. Its checkpoints showed that no projector stage had advanced. In a second run, the pool
`projector_entries` had one reservation and 15 waiters. A `CutReader` held that memory for a large entry, but only a stage's request made it take the entry, and that stage had moved to another reader. The remaining
stages waited, directly or not, for the same pool. On a node that is already `up`, this would silently leave one working projector replica.

A reader now takes a reserved entry by itself (e58bd3b0). Releasing the memory on arrival would also have ended the deadlock, but would let every lagging reader buffer an uncounted entry of up to 64 MiB.

No test had reached this, because the projector tests' shards ignored the streams' byte limits. A first test with those limits and with merged cuts passed 200 seeds. Only a restart, which opens the readers out of order,
made 33 of them hang. With the fix none does: `ProjectorLimitsTest.largeEntriesDoNotStallStagesAtDifferentCuts`.

### A slow catch-up can exceed P1's 30 s

This one is open. Beside a transaction of 2.5 MB every few seconds, a restarted node of 1g needed 188 and 247 s to be `up`, with about 50 waiters on the same pool. They made progress. By the code, stages that
lag drift apart, and then each fetches every large entry through a reader of its own, so a backlog costs many times what keeping up does.

A node is `up` 30 s after its projectors have reached the cut of its start, so one was `up` while its projectors were 70 s behind. When the node with the other replicas was erased, views stayed behind for the remaining 40 s
in which all nodes were `up`. That happened in both runs without the optimizing compiler. With it, the same short schedule passed, but the catch-up still took 99 s. A fix must keep lagging stages on shared readers, which
was too large a change for this release.

### Faults of the check itself

- A power loss closes no connection. So in the first run on separate machines, 80 requests that had been sent in the last 7 s before one got no answer within the check's limit of 70 s. With TCP keepalive, the second run had one: a
  scanning write that had waited for 21 s when its node lost power; others succeeded after up to 34 s. Its first probe, at 20 s, was presumably answered, and the next comes 75 s later.
- A node reported two corrupt files after a power loss, and restored them from its peers. The harness had copied its old disk without a sync.

## Not covered

Clock skew, a full disk, a replaced machine, the loss of a majority's disks, `lockstep follow`, the JDBC driver, and clusters of more than six nodes.
