# Deferring the fan-outs of a burst

## Problem

[Merged cuts](merged-cuts.md) covered only cuts that did not exist yet, from 5 s of lag. At ten repricings a second, the 50 earlier ones each
rewrote 3 million rows. The projector was faster than the view replicas, dropped its output beyond 2 GiB, and the view was rebuilt.

Our first attempt to reproduce that failed: an earlier single repricing had already started the merging, which then continues from 0.3 s of lag.
The outage needs a view that has not lagged for a minute.

## Options

All replicas of a stage must emit the same frames, and all partitions must skip the same cuts. Only the last option was built.

| Option | Objection |
| --- | --- |
| Announce future spans sooner | A heartbeat and a controller tick take up to 0.45 s, and every repricing in that time still costs a fan-out |
| Merge existing cuts in all stages | One replica may have computed them singly already |
| Derive the spans from the cuts' times and a stage's row count | Partitions see different fan-outs, and nothing follows the real speed of the view |
| After a large step, a stage waits for the controller to name the end of its next step | Exchanges would have to read and combine several cuts. A single repricing would skip cuts too |
| **The join buffers large changes, and applies them at the end of a span** | A span now contains cuts that a node may know without knowing the span |

The steps stay as they are. `FanOutBuffer` collects the net changes of a join's input, whether they come from a table, an aggregate or an exchange.
`FanOutBudget` counts the rewritten rows as a debt, which is a function of the input and of [the cuts' times](price-view-tails.md), and so equal in all replicas. A stage in debt stops at its next large change.
Once the view has applied the cut before that one, the controller announces a span from there to a cut that it makes in the same log entry.
So a second fan-out starts only when the first has been applied.

While changes are deferred, the stream holds an error row. A node whose metadata is behind then fails the read and asks a sibling, instead of answering with
the old price. Error rows already cross exchanges, have versions and survive checkpoints, so this needed no new frame or file format.

Independently of that, a stage never drops output that no view replica has applied. Once it retains half of its limit, it asks for the view's position, and
without an answer it stops.

## Refusing a read

The controller multiplies the fraction of the matches that the join has visited by the fraction of its output that the view has taken, and extrapolates.
We rejected the duration of the previous fan-out, which says nothing about another product, and the lag so far, which lets reads wait out one whole timeout first.
The estimate covers only the running fan-out. A read that also needs the next one waits until that has started. The longest reads below may have had another cause, which we fixed after these runs:
the estimate ignored a read whose cut was skipped, although it needs the end of that span.

The estimate also ignored the rebuild that starts beside a step of 20 s. A read with a timeout of ten minutes was refused for an estimate of 885 s, although the
join had been corrected and a rebuild would have answered it within half a minute. Only timeouts of up to 20 s are now judged by the estimate. We rejected dropping the estimate while a rebuild runs,
because each short read of a join that stays exploded would then hold its connection for the whole timeout.

## Measurements

One node of 8g on four cores of a busy machine, with 4 million orders, 3 million of one product, and the views sorted and filtered by price, all flat. One run each.
Two sessions read the price page, and one writes a customer and reads its history. A single repricing took 8 to 12 s in both versions.

| | Release d454a023, 100 at 10/s | 100 at 10/s | 100 back to back | 300 at 10/s |
| --- | --- | --- | --- | --- |
| From the last repricing to its token read, s | 102 | 14.8 | 22.5 | 12.6 |
| The view was rebuilt | Yes | No | No | No |
| Readiness probes that failed | 62 of 224 | 0 of 50 | 0 of 47 | 0 of 85 |
| Failed price reads: median; longest, ms | 5,005; 6,023 | 1.0; 5,004 | 0.5; 5,001 | 0.3; 5,007 |
| p99 of the write; of the history, ms | 9; 9 | 38; 27 | 28; 21 | 18; 17 |

The last row compares runs under different load from other processes, so it shows only that neither statement waits for the fan-out.

`FanOutBurstSimulationTest` counts the changes: 100 repricings cost exactly two fan-outs, with one and with three projector partitions.
`testing/check-planted-bugs.sh fan-out` plants seven bugs in this code, and each was detected.

## What remains

A fan-out runs on one projector loop and one view thread, at 0.3 to 1.5 million rows a second. Changes with fewer than 512 matches are never buffered; if they
make a view lag, it merges its new cuts from one second of lag.
