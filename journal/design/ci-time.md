# The duration of CI

## Problem

`bin/test` took 33 minutes on 32 cores. Maven ran each module's linter and tests before the next module, then the simulations in one JVM, and only then the tests on real processes.

## Where the time went

All runs below were on a 32-core machine that eight other builds shared, at load averages of up to 230. Their wall times are upper bounds, so we judged by CPU time, summed over all
descendant processes, and by the longest class.

| Job, before any change to the tests | CPU time, s | Of which the JIT compilers, s |
| --- | ---: | ---: |
| Tests on real processes | 12,460 | 4,950 |
| Simulations | 1,890 | 920 |
| Unit tests | 960 | 460 |
| Build with the linter | 360 | Not measured |

That is 15,700 s, so 32 cores need at least 8.2 minutes. We had expected the simulations to be half of the work; they were an eighth, and slow only because they ran on two threads.
The nodes' compilers used more than their event loops (4,330 s against 2,790 s), because most nodes live for under a minute.

## Changes

| Change | Effect |
| --- | --- |
| Build once without the linter, and then run four jobs at once | Tests start after 33 s. The linter needs 200 s even with eight threads, because the modules form a chain, so it has its own output directory and runs beside the tests |
| Start the longest classes first, with Surefire's order `balanced` and a committed list of durations | No long class starts last. `LargeValueIT`, at 635 s the longest, became two classes of about 325 s |
| Two event loops and no optimizing compiler for the nodes of functional tests; poll a node's state without starting a JVM | Measured only together: the nodes' CPU time fell from 9,135 s to 6,880 s. Tests of load, limits and faults keep a user's settings, and account for most of the rest |
| Simulations in eight JVMs, with six seeds at once, at niceness 10 | They use the cores that the real processes leave. Four seeds with wide rows once exhausted a heap of 3 GiB, so it is 8 GiB |

| Whole run | CPU time, s | Wall time on the shared machine, s | Longest class on real processes, s |
| --- | ---: | ---: | ---: |
| Simulations and linter at niceness 19 | 12,970 | 812 | `ReleasedDataIT`, 451 |
| The linter at normal priority, with more tests | 13,860 | 760 | `ReleasedDataIT`, 440 |
| As committed | 12,740 | 670 | `BackupRoundTripIT`, 462 |

These runs got 16 to 19 cores on average, and each had a few failing tests from concurrent changes. A fourth, at a load average of 200, had finished half of the
classes on real processes after 13 minutes, when we stopped it. With all 32 cores, the CPU time allows about 7 minutes. `FaultIT` takes about 400 s, mostly waiting for its faults, so about 8 minutes is the limit
unless it is divided. A run of 7f222644 on a nearly idle machine passed in 518 s, and one of 27614cd1 beside other work in 737 s.

## What did not help

- **The optimizing compiler for Maven.** The linted build took 505 s of CPU time instead of 250 s.
- **Sharing clusters among classes.** The 13 client and session classes that could share one take about 25 s each, start included, and run last, where they fill the gaps. Sharing would save
  at most a tenth of a minute, and let one class's leftovers fail another. Not built.
- **Niceness 19.** A local node starts its own session, so Linux's automatic grouping gives each node the weight of the whole Maven run. At niceness 19 the linter and the simulations finished last.

## Flaky tests

- `KeyedStatementMemoryIT` lost a leader through [a fault of the server](busy-loops.md).
- `FeatureSimulationTest` requires a minimum count of each kind of check. A seed drew its workloads after the nodes had consumed random numbers, so every change of the server drew them anew: the count
  of `TOP_K_VIEW` was between 370 and 443 on four commits, and 129 on a fifth, against a minimum of 144. The workloads are now drawn before the nodes start, from the same distribution and against the same minimums.
- Tests reserved ports from 10,000, where clusters that are started by hand could take the port of a stopped test node. They now use 20,000 to 32,000, below the range of outgoing connections.
