# The packed page and write paths, measured together

## Problem

In 0.3.0 a write allocated 49 kB, because four roles each decoded its rows into objects and encoded them again. Prototypes suggested
that packed rows and a new view layout together would give 2.4 times the throughput, and the goal was 2.5 times the capacity.

**Result: 1.7 times the saturated throughput. The goal is missed, and the capacity within the limits is not yet measured.**

The parts have entries of their own: [client front end](client-frontend.md), [gateway](gateway-write-path.md), [shard](packed-shard.md),
[log](entry-batches.md), [projector](packed-operators.md), [cuts](cheap-cuts.md), [views](view-in-place.md) and [formats](formats.md).

## Result

Alternating runs at the standard size, each on new data: three nodes of 24g pinned to six cores of a 32-core virtual AMD EPYC, and the client
of 0.3.0 with eight threads and 768 write connections. Each run was saturated for 30 s and then measured for 20 s. The host withheld
CPU time during the first pair. `verify` ran after the first run of the newer build only, and found all views equal.

| | d5575df | 9900699e |
| --- | --- | --- |
| Reads/s | 110,360; 201,306; 237,586 | 184,856; 343,279; 343,752 |
| History p99, ms | 31; 15; 13 | 30; 8.5; 9.4 |
| Write p99, ms | 99; 60; 47 | 122; 27; 30 |
| Token read p99, ms | 103; 107; 47 | 136; 27; 30 |
| Loaded orders/s | 67,173; 113,248; 107,448 | 108,059; 168,196; 156,784 |

Three nodes of eight cores served 1,073,000 reads/s with a tenth of the data, in one run on a busy machine with only eight client cores.
Their loops used 42 to 80% of a core each.

## Expressions over packed rows

Shards and projectors needed to evaluate expressions without decoding rows. A generated class per plan, or a second interpreter, would
define every operator again. Instead `PackedExpression` replaces only the nodes of the existing evaluator that read, compare or add fields.
Other nodes still box their values. Generated classes were not built, so their gain is unknown.

## Background work in slices

The kernel lets a thread keep a core for a 4 ms tick, whatever its niceness. `BackgroundScheduler` therefore ends a background thread's slice after
250 us, and grants a tenth of the cores, or more while the loops leave them idle. Its effect was not measured by itself. RocksDB's compactions
and the JVM's threads cannot yield, and still depend on niceness.

At first it granted at most 70% of the spare cores, which slowed table scans on an idle node by about 30%. The limit is now 95%, with longer slices on an idle node;
scans were not timed again.

At 80% of saturation and the standard size, one run of 100 s had a p99 of 7.2 ms for histories, 17.8 ms for writes and 17.2 ms for token reads. Its worst
seconds coincided with compaction or checkpoints. Another of 60 s, on a busier host, had a history p99 of 104 ms.

## Options that gained nothing

Three clusters ran at once on one machine, with 20,000 customers, so that all had the same noise. Each ratio is the saturated throughput against that of the
pinned ZGC cluster beside it, after 45 s.

| Variant | Ratio |
| --- | --- |
| Without `--pin-cpus` | 0.93; 0.92; 0.98 |
| G1 | 0.95; 0.99; 0.98 |
| The parallel collector | 1.03; 0.98; 1.00 |
| `InlineSmallCode=1000`, `FreqInlineSize=200` | 1.00; 1.01; 0.95 |

We had expected compressed references and the absence of load barriers to gain 10%. The JVM's default inlining makes the view code 12% faster in
isolation, but on one-core nodes its compiler still took 14% of the CPU after 150 s of traffic.

## Wrong guess

We took allocation for the cost. Where it fell tenfold, the CPU time often fell by a third or less. The profile is flat, and appears to
consist mostly of cache misses: each of hundreds of connections, and each role's code and state, is cold when its turn comes.
