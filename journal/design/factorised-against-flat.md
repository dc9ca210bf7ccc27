# Factorised against flat joins

## Problem

An order history shows each product's current price. Stored flat, repricing the best seller rewrites 3 million rows;
stored factorised, it rewrites one lookup row, but every read pays a hash lookup per row and join. An index sorted by a
joined column has to be flat, so both exist, and `WITH (join_strategy = 'flat')` allows a comparison.

All runs: three nodes on 6 cores of an 8-core AMD EPYC virtual machine, three view replicas, two projector replicas,
20,000 customers, clients on the other two cores.

## The same traffic

`lockstep bench run` for 10 s on 1 million orders without a best seller; then the three page views were replaced by flat
ones and the run repeated.

| Layout | Offered operations/s | Order history p99 | Token read p99 | Failed |
| --- | --- | --- | --- | --- |
| Factorised | 2,000 | 2.3 ms | 5.2 ms | 0 |
| Factorised | 20,000 (two runs) | 8.5 and 4.1 ms | 44 and 15 ms | 0 |
| Flat | 2,000 | no read completed | 28 s | 19,068, nearly every read |

Flat views cannot follow even 139 writes/s, and prices are not the only cause: `seller_dashboard` shows the seller's totals
in every row, so each checkout rewrites all orders of its seller. Factorised is the default, and a flat column should be
one that changes rarely.

## One repricing of 3 million orders

A further view was indexed by `(seller_id, price_cents, order_id)`, on 4 million orders. Time from the acknowledgement to a
read with its token, on an otherwise idle cluster, six runs:

| View | Time |
| --- | --- |
| `order_history`, factorised, while the flat fan-out runs | 5 to 29 ms |
| Sorted by price, flat | 4.1 to 5.7 s |

The target of 2 s is missed. In a profile, RocksDB flushes and compactions took 41% of the CPU, applying the changes in
the view replicas 29%, and the projectors' operators 12%.

- The planner keeps only the sorted column flat and reads the product's other columns from a lookup, so renaming a product
  causes no fan-out.
- Wrong guess: emitting the fan-out in index order would by itself make it much cheaper to apply. For 1 million orders the
  view writers' CPU went only from 10.4 s to between 9.3 and 10.6 s, because they still rewrote a chunk for each change.
  They now rewrite a chunk once per run of changes, which depends on that order.
- Not tried: keeping retained output out of the LSM tree, and running one dataflow on several event loops of a node.

## Rebuild rate

| Rebuild, otherwise idle | Rows | Time | Rows/s |
| --- | --- | --- | --- |
| `order_history`, factorised, three runs | 4 million | 6.3 to 9.1 s | 440,000 to 630,000 |
| The view sorted by price, flat, one run | 4 million | 24.6 s | 160,000 |
| `order_history` at 200,000 customers, with the view cache of 8 GB nodes full, one run | 13 million | 53 s | 240,000 |

## Under load

One run each of 30 s at 20,000 operations/s on 4 million orders. Neither had an error or a wrong answer, and both exceeded
the latency limits.

| Meanwhile | Result | Page p99 | Write p99 | Token read p99 |
| --- | --- | --- | --- | --- |
| Rebuilding `order_history`, then `seller_dashboard` | 16 s and 21 s | 59 to 62 ms | 342 ms | 1.7 s |
| Maintaining the view sorted by price | Still 43 s of traffic behind, a minute after the run | 19 ms | 100 ms | 95 ms |

The build throttle watches only the projector's own event loop, not read latency, the view writers or compaction, and
that is not enough for the target of 20 ms. The flat view falls behind because the mix reprices popular products all the
time, and a dataflow applies every cut: it does not merge the repricings in its backlog.
