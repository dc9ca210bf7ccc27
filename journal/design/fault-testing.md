# Fault testing: checking a history exactly

## Problem

The simulator shares the server's assumptions, and replaces the disk, the network and RocksDB. We needed a check that knows
only the manual, runs on real machines, and still says whether each single read was right.

## Options

Only the last was built.

| Design | Why not |
| --- | --- |
| Invariants in the answers, such as a constant sum | A stale but consistent answer passes, and so does a lost transaction. `lockstep bench` already does this. |
| A search for a linearization | Each write with an unknown outcome stays concurrent with everything after it, and a view read spans 64 logs. |
| **Writes that record their own order, and reads that report their log positions** | Chosen. It trusts no reported position alone: rows are compared with the model at that position, and positions with acknowledgements. |

A write increments an account's version and appends an entry under that version, so the final table is the commit order. A
write applied twice shows as two entries. A committed write that was never acknowledged has no known log index: the checker
keeps an interval, which its neighbours and each read narrow. An empty interval is a violation.

Half of the clients start a new session for each operation. In a long session the token would hide a stale keyed read, a
stale `'latest'` read, or a build without its creator's writes. Defect 3 was found by such a read.

`ErrorChecker` also rejects any SQLSTATE outside a short list. That looked pedantic, and found three of the five defects.

## Defects found

| # | Symptom | Cause | Fix |
| --- | --- | --- | --- |
| 1 | For about 25 s after a node with a corrupt log returned, reads of cuts 100 ms old failed with `72000`, and a rebuild restarted five times | Probably its scans of very old cuts, which filled the shards' memory for before images, so that new pins were refused | Evict the largest pin; finished readers release theirs |
| 2 | `stored block 1 is missing` in the log of a node that began with an empty disk. No client saw it, and no checker: it was found by reading the logs | A RocksDB insert hint lost puts that followed a range deletion in one batch, in every store | No hint for such batches |
| 3 | P5: 5 ms after `CREATE OR REPLACE` returned, another node served the view without the creator's earlier write; 1 read in 148,000 | An unchanged query skipped the build, so older cuts stayed readable | Always rebuild |
| 4 | Read-only transactions on a paused or partitioned node failed with `72000`, which applications do not retry | Their lease had ended, as it must | Report `40001`. The transaction still fails |
| 5 | A plain `SELECT` failed with `72000` just after a paused node resumed; 1 read in 175,000 | The lagging replica of the first partition chose a cut that the next partition had dropped | Hold a small result until all partitions have answered, and retry at newer cuts until `wait_timeout` |

No check was relaxed. One was added: a node that exits by itself now fails `FaultIT`, where the next start used to hide it.

## Runs

Local runs shared a 32-core machine whose load average was 20 to 80. On nine 2-core virtual machines the faults were: power
loss of one node and of all, a zone cut off, a one-way partition, three nodes isolated from each other, pauses, a disk at
20 operations per second, 20% packet loss, an erased disk and, from the second run, a destroyed and replaced machine. The
background load there offered 55,000 operations per second; `lockstep bench run` does not start while a host is down, so it
was absent during part of the replacement. Counts are acknowledged writes and answered reads in the history.

| Commit | Cluster | Seed | Faults | Writes | Reads | Result |
| --- | --- | --- | --- | --- | --- | --- |
| before 82a43c0 | 3 processes | 1 | 7 | 15,000 | 31,000 | Defects 1, 2 |
| 82a43c0 | 5 processes | 2 | 14 | 42,000 | 83,000 | Defects 1, 2 |
| 82a43c0 | 9 machines | 1 | 10 | 11,000 | 21,000 | Defect 1 or 4 |
| 28e0fd4 | 3 processes | 1 | 7 | 19,000 | 39,000 | Passed |
| 28e0fd4 | 5 processes | 2 | 14 | 60,000 | 119,000 | Passed |
| 9db52ab | 3 processes on 2 shared cores, 11 minutes | 1 | 7 | 19,000 | 38,000 | Passed |
| 9db52ab | 5 processes | 3 | 14 | 75,000 | 148,000 | Defect 3 |
| 9db52ab | 9 machines | 1 | 11 | 42,000 | 86,000 | Defect 4 |
| 54e8376 | 5 processes | 3 | 14 | 90,000 | 175,000 | Defect 5 |
| 6759b0a | 9 machines, 21 shards cut off | 1 | 1 | 5,000 | 12,000 | Passed |
| abecf2a | 3 processes | 1 | 7 | 31,000 | 64,000 | Passed |
| abecf2a | 5 processes | 2 | 14 | 73,000 | 142,000 | Passed |
| abecf2a | 5 processes | 3 | 14 | 66,000 | 127,000 | Defect 5 |
| abecf2a | 9 machines | 1 | 11 | 37,000 | 78,000 | Passed |
| a5c949d | 5 processes | 3 | 14 | 46,000 | 87,000 | Passed |
| a5c949d | 9 machines | 1 | 10 | | | Void: the replaced machine got a later build by mistake, and stopped on a changed request format |
| b95cb3a | 5 processes | 3 | 14 | 49,000 | 95,000 | Passed |
| 4fb43b0 with 69c9475 | 5 processes | 4 | 14 | 45,000 | 85,000 | Passed |
| 4fb43b0 with 69c9475 | 9 machines | 1 | 10 | 32,000 | 59,000 | Passed |
| fee6a38 | 3 processes on the shared machine | 5 | 7 | 15,000 | 30,000 | Passed |
| a065aa4 | 9 machines | 1 | 10 | 30,000 | 56,000 | Passed |
| d8aa2e9 | 5 processes | 810471 | 14 | 77,000 | 149,000 | Passed |
| d8aa2e9 | 5 processes, [signals and refills](#signals-and-refills) | 5521 | 15 | 12,000 | 27,000 | Checkers passed; one refill wrote to its dropped table |
| The fix of 0911601 | The same | 5521 | 15 | 9,000 | 21,000 | Passed |
| b94434d | 5 processes | 662903 | 14 | 90,000 | 171,000 | Passed |
| b94434d | 5 processes, signals and refills | 9137 | 14 | 42,000 | 82,000 | Failed `WholeRebuildChecker` |
| 0568d94 | 5 machines of one core | 7301 | 12 | 13,000 | 24,000 | Failed `AvailabilityChecker` |
| 75bf7cc | The same, shortened for lack of machine time, and run by the author of the fixes | 7301 | 4 | 5,900 | 12,000 | Passed |

In the run of 75bf7cc, the background load of 20,000 operations per second saturated the machines, and 31% of it hit the client's 10 s timeout.

From a5c949d on, the five processes had an 8-core virtual machine to themselves, and the nine machines had one continuous
background run. In the run of 4fb43b0 two recording clients hung in their login to a node that had lost power, because the socket
timeout began only after the login. We closed those two sockets, and the recorder then read the final state, seven minutes
late. So that run says nothing about the 30 s bound of P1. The timeout now covers the login (8145afd).

## The run of a065aa4

One run, with the unchanged schedule and no intervention. All eleven checkers passed on 30,145 acknowledged writes and 55,708 answered
reads, among 21 builds and 27 `ALTER SYSTEM` statements. `lockstep verify` found all 12 views equal, and no node logged an error.

**P1's bound.** `FinalReader` starts its 30 s after the final table read, which here came 36 s after all nodes were `up`, because the
recorder first waited for a DDL client's socket timeout. So we computed from the history, for each view read, the age of the oldest acknowledged
write beyond its positions. The nodes were `up` 40 s after their restart; from then on that age was at most 0.7 s. Its maximum was 36 s
during that restart, and 16 s before it, around a partition.

**Background load.** Of 25.4 million operations, 7,924,475 hit the client's timeout and 38,887 got an error, 37,524 of them `53000`.
Seconds are those of the load's schedule, which began about 20 s after that of the faults.

| Seconds | State | Timeouts | Share of the period |
| --- | --- | --- | --- |
| 0 to 165 | Reads at their full rate; writes queue, from before the first fault | 84,077 | 1% |
| 165 to 385 | Views in two partitions; rebuilds, drains and faults | 4,408,913 | 36% |
| 385 to 460 | Power loss of all nodes, and recovery | 3,431,485 | 83% |

633 read-only transactions failed with `40001` because a view no longer had their cut. All but one named `ledger_sorted_pages`, whose flat
join was merging cuts, as the manual describes.

Two observations broke no promise:

- In the 32 s before the last power loss, 233 reads timed out waiting for a shard's leader, through all nine nodes: about three in four
  `'latest'` reads. 219 named shard 27 or 41, both of which acknowledged writes meanwhile. Drains were moving replicas; no fault was in force.
- After that power loss the benchmark completed at most 6 writes per second until its end, while the recorder's writes returned to their
  earlier rate. [The previous run](node-return.md#the-background-load-on-nine-machines) also lost most of its writes there.

## Late confirmations of 'latest' reads

The controller asked all shard leaders for their positions, and discarded the round unless all answered within 400 ms. In the simulator,
drains alone failed no read, so they were not the cause. Delaying the question by 450 ms made the read time out with the message of that
run, as did losing 60% of the questions. We infer that the overloaded nodes answered late.

A confirmation now counts for every request that arrived before it was asked for, however late it comes, and a retried request keeps the
confirmations that it has. With delays of 450 and 2,500 ms, a read takes under 100 ms more than the delay.

## Checking liveness

`AvailabilityChecker` and `VisibilityChecker` were added after that run, by an author who had read the server. The recorder now lists the
node states four times a second, and probes every shard and node without waiting for clients that hang in a socket. The faults of `FaultIT`
are less than 30 s apart, so there the probe enforces P1's bound, and `VisibilityChecker` rarely has a read to check.

The simulator allowed two minutes for each statement after healing. It now allows 30 s for all probes together. A planted bug that delays
a repeated round by 50 s fails 166 of 300 seeds.

## Signals and refills

`FaultIT` sends no `SIGTERM` and drops no table. So the check of 0.3.0 added a temporary client, which is not in the repository, and a local schedule
of `SIGTERM`, kills of one node and of all, and pauses of 36 s. Five sessions dropped or truncated a table each, or dropped a column, refilled it, and
ended with a commit, an error, a rollback or a disconnect. Each then compared all its rows with the outcome. Ten sessions inserted unique keys.

In four runs, about 1,070 such transactions lost no row. None of the 18 requests of the inserting sessions that got `57P01` took effect. That sample is small,
and a client that sends just after the close often sees only a lost connection. Locally, a process took up to 7.3 s to exit, and up to 2.1 s after `SIGKILL`.

- **A block used the table that it had dropped.** The only symptom was one `23505` in a newly created table. Another session had published a table
  with the same id, so the block took its own DDL for published, and resolved the name in the public catalog. In a reproduction, also on 0.2.0, a bulk upsert
  overwrote the old rows despite `ROLLBACK`. Fixed in 0911601. From then on the client also rejected unexpected SQLSTATEs.
- **P5 failed on a paused node.** `CREATE OR REPLACE` returned while the node was `down`. About 50 ms after it resumed, it answered one read without a token from
  the old view, without the creator's write. A read lease would depend on clocks and end reads without a controller majority; waiting for the node would block all
  builds. **We narrowed the promise** to nodes that are not `down`, and left the checker unchanged.
- For the same reason, the client reported a `42P01` from that node and a `42703` from a partitioned one. Both used an outdated schema, and changed nothing.

## The run of 0568d94

One run, not repeated, with 35 builds and 34 `ALTER SYSTEM` statements. All 12 views were equal, and no node logged an error. The machines sustained 41,500 operations per second
of the benchmark alone. Half of that left no headroom: the page p99 was 0.8 s in the first 5 s, before any fault.

| Second | Event |
| --- | --- |
| 478 | `projector_partitions` changes, so every view is rebuilt in turn; two have a million rows |
| 500 | All nodes lose power, and restart 5 s later |
| 526, 547, 568, 588, 608 | Node 4 is resumed, node 1 drained and resumed, node 3 drained and resumed |
| 530 to 560 | 89 of 90 `'latest'` reads succeed |
| 575 | The probe sees all nodes `up`. From 588 on, some are `recovering` again |
| 577 to 629 | 40 operations on 14 shards get `57P03`. Shards 49, 51 and 53 acknowledge no recorded write for 42 to 47 s |
| 605 | The limit: 18 of the 20 pairs of node and view have had no successful `'latest'` read |
| 630 | `'latest'` reads succeed again. The background load ends at about this time |

So the cluster had recovered from the power loss, and the failures followed the moves of replicas. The probable cause, from reading the code and not reproduced:
`Leader.canTransferTo` requires that the target has the log, but not that it has applied it, and a new leader serves only once it has. A replica that was just added on a
saturated node can be far behind.

We then drained and resumed nodes under overload locally: five processes, each on one core with two busy loops, and one client reading at `'latest'` for 85 s. One run each:

| | `'latest'` reads answered; failed | Writes/s |
| --- | --- | --- |
| Before | 41; 2 | 2,122 |
| A successor must have applied its log | 47; 1 | 2,080 |
| And storage threads at niceness 5 instead of 13 | 78; 0 | 2,960 |

So the starved storage threads probably mattered more than the choice of successor, although this never showed the outages of 40 s. Niceness 13
now applies only with `--pin-cpus`, under which it was tuned. Unpinned nodes lose nothing measurable: at 103,000 reads/s and a fifth of the data, write p99
was 29, 18 and 21 ms at niceness 5, against 27, 22 and 21 ms at 13, side by side.

`VisibilityChecker` checked no read in the four local histories where we counted, and 385 here. Even those were an accident: the recorder listed the node states through the
node that was cut off, which kept reporting all nodes `up`. A longer partition would raise a false alarm that way.

## Local repeats of the seeds 7301 and 9137

The scripts of both runs were not kept. `testing/src/test/python` rebuilds them from this file and the manual: all 12 and 14 faults, the same seeds, the unchanged recorder
and checkers, and the refilling and inserting clients. The order, most durations, the nodes' memory, the data size and the load of seed 9137 were not recorded, so we chose them before the first run.
The recorder's drains depend on its retries, so the schedule itself changes `projector_partitions` at second 478.

```sh
taskset -c 26-31 python3 testing/src/test/python/run_schedule.py machines OUTPUT_DIRECTORY   # seed 7301
taskset -c 26-31 python3 testing/src/test/python/run_schedule.py signals OUTPUT_DIRECTORY    # seed 9137, six pauses of 36 s
```

These are all the full runs. `lockstep verify` and the table clients passed in each, the load got no wrong answer, and no node logged an error.

| Commit | Seed | Load average, 32 cores | Writes | All `up` at second | Last required success after | Load that timed out | Result |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 6b861440 | 7301 | 18 to 72 | 21,353 | 576 | 29.3 s | 32% | Passed |
| 6b861440 | 9137 | 43 to 82 | 17,496 | 509 | **31.1 s** | 9% | **Failed `AvailabilityChecker`** |
| 41523f9f with [the fix](../bugs/disks-and-network/clients-starve-during-catch-up.md) | 9137 | 21 to 39 | 24,362 | 590 | 11.6 s | 12% | Passed |
| The same | 7301 | 19 to 102 | 17,200 | 628 | 29.3 s | 38% | Passed |

`WholeRebuildChecker`, which seed 9137 once failed, passed in all. With seed 7301, the busiest node used at least 90% of its core in 61 and 66 of 70 intervals of 10 s.

**The disk faults are real.** At 20 operations per second, an fsync took 563 and 616 ms, against 3 and 2 ms just before. Each power loss shortened a node's files by 66 kB to 10.7 MB.
As a control, we ran the nodes under `libeatmydata`, which skips fsync. The power loss then destroyed the whole cluster, with its acknowledged writes.
The device has no volatile cache of its own, so it keeps what the file system has written without a flush.

**A fault of the harness.** In the first set-up, a node stopped on a corrupt table file before any fault. The loop device had `--direct-io`. A test without Lockstep
then read back half of 4,270 concurrently written files wrongly, and none of 3,014 without that option.

## Wrong guesses

- **Stalling a shard between a commit and its cut.** Pausing its replicas right after the acknowledgement lost the race 20 times
  in 20, even with a cut interval of 1 s. `DelayedShardIT` now also pauses the controller leader during the write.
- **The first fix of defect 5** (three retries, and none once a row was sent) was made without a reproduction, and the same seed
  failed again. Looping `SELECT` on a one-row view with three partitions on four nodes, over six pauses, gave 91 errors in 362,000
  reads with that fix, and none in 322,000 with the second.
- **Capacity.** A closed loop with the default 384 write connections gave 53,000 operations per second, but a step to three times
  that, with a hot key, was mostly served. The overload measurement now uses 1,200 write connections for both.
- **Exactly one shard down.** Nine nodes hold the 64 shards in three replica sets, so the smallest outage there is 21 shards. With
  zones of 5, 7 and 8 nodes, two shards share two nodes only if their ids differ by 35, 40 or 56, which isolates shards 29 to 34.

## Disk and memory

Means per node in MiB from `testing/soak/run.sh`, in minutes 10 to 20 and in the last ten.

| Commit | Minutes | Transactions offered per second | Disk | Resident memory |
| --- | --- | --- | --- | --- |
| 0.1.0 | 40 | 1,200 | 143, then 142 | 886, then 899 |
| 2b5fd73, with views in block files | 45 | 2,000 | 148, then 142 | 823, then 841; the maximum 840, then 844 |

A later run, of 8145afd, made 1.7 million transactions on a busy machine. The table has the mean and the maximum per node. The run was
too short to tell whether its 6% more disk and 2% more resident memory level off.

| Minutes | Disk | Of which the log | Resident memory | Live heap | View memory |
| --- | --- | --- | --- | --- | --- |
| 10 to 15 | 149; 171 | 65; 69 | 626; 644 | 172; 241 | 23; 23 |
| 21 to 26 | 158; 199 | 65; 69 | 641; 655 | 152; 259 | 23; 23 |

Latency and throughput during faults are in [node-return.md](node-return.md).
