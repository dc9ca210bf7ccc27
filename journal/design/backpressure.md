# Backpressure from views

## Problem

Nothing slowed ordinary writes when projectors or view replicas fell behind, so a sustained overload became a read outage.
Bulk writes had a pacer of their own ([bulk-writes.md](bulk-writes.md)), which probed each view with reads from each event
loop. That is too many reads for hundreds of gateways, and it cannot tell a slow view from a dead one.

## The signal

The controller already has every replica's position. It sends the lagging dataflows down the relay tree with the cuts,
outside its log. A partition counts by its median replica, so one slow or restarting node paces nobody. Transactions ignore
stalled dataflows and flat joins, where fewer writes would not help; flat joins [merge cuts](merged-cuts.md) instead.

## Control laws

`BackpressureSimulationTest` offers three times what the views can apply.

| Variant | Peak lag | Then |
| --- | --- | --- |
| Scale each rate by (entries applied / entries committed) in the cluster, and refuse nothing for 3 s | 7.7 s | 6 s after 20 s |
| The same, refusing at once (9fbb49c) | 3.7 s | 0.4 to 0.9 s after 12 s, at the views' full rate |
| **Each event loop tracks its own backlog** (89c6a98, which removes the former) | 3.8 s | 0.7 to 0.8 s after 12 s |

The first row ran at twice the rates of the others. Its grace period was meant to spare transactions at the start of a bulk
load, and doubled the peak.

The second law looked fine in the simulator and oscillated in real bulk loads. With some 20 entries per second the ratio is
noise, and multiplying by it five times a second swung one limit between 20 and 5,000 KiB/s, with the views idle for seconds.
The third is proportional: the apply rate, plus the distance from a target backlog per second.

**On three nodes that share three busy cores, the third law was no better.** A load of 2 million orders peaked at 5.9 to 7.8 s
with the second (four runs, with its bulk rules tuned) and at 5.7 to 9.1 s with the third (three runs). There the views' own
speed varied tenfold, and the minimum rate was half of their capacity. We lowered that minimum afterwards, did not repeat
the run, and kept the third law because it is simpler.

## What pacing costs a load

`lockstep bench load` of 3 million orders, one 10 GB node and the loader on three shared cores, alternating.

| | Worst lag, s | Orders, reviews and catch-up, s |
| --- | --- | --- |
| No pacing | 16.4, 22.5, 16.7 | 44.8, 52.3, 47.3 |
| Paced | 2.5, 2.2, 1.7 | 51.0, 54.2, 45.8 |

## The debt of a large write

A write larger than the burst leaves a debt in the token bucket, which is repaid only while later writes ask for tokens, at the rate of that moment. A feature simulation found a
`COMMIT` that waited 224 s with no view lagging: an earlier write of 2.3 MB was still being repaid, at the minimum of 10 units/s. The debt is now cancelled when pacing ends.

## Large transactions

Two sessions that upserted 60,000 rows at a time kept an index with a flat join at one cut for over 126 s: merging cuts saves nothing when each transaction
changes other rows, and transactions ignored flat joins. Only the last option was built.

| Option | Objection |
| --- | --- |
| Pace all transactions for flat joins | An index that merges cuts advances once per span, so its apply rate reads as zero in between, and checkouts would be refused |
| Pace large transactions as bulk writes, before the commit | They would hold their row locks through a stall of up to 30 s. The size of a short `UPDATE` is unknown until its shard has run it |
| **Delay their acknowledgement** | Each session can be one more transaction ahead of the views |

A large transaction also no longer leaves a debt in the pacer of the small ones. In `BackpressureSimulationTest`, one session offers three times what a flat index applies.
Its lag after 31 s was 25.6 s without this, and stays below 5 s with it.

One statement that repriced 100,000 products still got 586 concurrent checkouts refused, on a busy node. The views were not paced for while they stalled on its cut, but were as soon as they
advanced again, with a lag above the trigger and an apply rate that the stall had lowered. The lag that one stall leaves now paces no small transaction while it shrinks by 0.25 s per second.

## What remains

Lag is the age of the oldest unapplied cut, so it reaches the trigger late and a step overshoots. The start of a bulk load
can therefore pace transactions on the same views for a few seconds. Refusals were exercised only in the simulator.
