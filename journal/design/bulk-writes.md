# Pacing bulk writes on view lag

## Problem

Shards accept `COPY` faster than views apply it. After the standard load, views were over a minute behind: every reader
saw stale pages, and token reads failed with `55P03`.

## Options

Polling the controller's status was rejected without building it: the reply grows with the cluster, and every loading
connection would ask. Instead, a gateway sends each dependent view an empty read at the latest cut, and holds its batches
once that read is 400 ms overdue. The read is routed like any other, so it measures the best replica.

`lockstep bench load` of 2.1 million orders, three nodes on six cores. "Worst lag" is the slowest `latest` read of
`order_history` during the load. The total includes the views' catch-up.

| Variant | Worst lag, s | Orders/s | Total, s |
| --- | --- | --- | --- |
| No pacing (two runs) | 17.7, 18.9 | 116,000, 85,000 | 33, 40 |
| Hold the input; the probe times out after 5 s (two runs) | 5.5, 8.5 | 76,000, 71,000 | 37, 39 |
| Hold each batch; retry the probe for 60 s (one run, on a later build with ZGC) | 8.8 | 51,000 | 53 |

With the 5 s timeout, the standard load still ended 60 to 88 s behind. The likely cause is that each timeout released more
rows than the views had applied meanwhile. The last variant was released in 0.1.0. With 5.1 million orders (one run), its
worst lag was 9.6 s at 58,000 orders/s, and the views caught up 1.6 s after the load.

## What remains

The aim of about one second of lag was missed. Lag now oscillates: when a probe returns, each stream releases 24 batches
at once and then runs freely for 400 ms. A budget of rows per probe, adapted to the measured lag, should smooth that.
[backpressure.md](backpressure.md) describes the pacer that replaced it.
