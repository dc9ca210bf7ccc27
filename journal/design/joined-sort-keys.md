# Sorting and filtering by a joined column

## Problem

A view that only shows the price keeps it in a lookup. One that sorts or filters by it stored it flat, so a repricing of 3 million orders took 8 to 12 s.
[Deferring fan-outs](fan-out-backlogs.md) bounds a burst, but not that delay. The planner's choices were also part of the disk format, because every node derived
the layout from the definition. A dataflow now stores its layout, and `IndexLayout.plan` stays as it was for the dataflows of earlier releases.

## Sort keys

There are no statistics, and a view is often created before its data. So a layout must be good for any distribution. Only the last option was built.

| Option | Objection |
| --- | --- |
| Store every row by (seller, product, order), and one entry per (seller, price, product) | A page merges all products of equal price. For 100,000 products at 9.99, or a sort key with few values, that is 100,000 seeks |
| Also put each group's first order into its entry | Each new order moves an entry, and later and reversed pages still open every group |
| Choose by the schema, such as flat if the first key is the shard key | A table that is sharded by tenant would stall |
| **Only groups of at least 512 rows get an entry; the others stay flat** | The projector counts the groups twice, and keeps the orders as before |

A read opens at most one group for every 512 rows of equal price, and a key without large groups takes the earlier read path after one extra seek.

The stored rows are an ordinary plan of aggregates, joins and a union (`GroupingPlanner`), so the projector needed no new operator. A large group's price is null in the input
of the join with its orders, and an update that changes nothing is dropped before a join. Entries and grouped rows share the spine's table under a leading byte that no
value has, so checkpoints, frames and copies did not change. There is no hysteresis, which keeps a replica's content a function of the tables. A group that keeps crossing
the threshold rewrites 512 rows each time.

## Filters

Applying every filter in the read would let one page skip a seller's 3 million orders. Deferring only the rows of products with many orders has the same worst case.
So the threshold applies to the *index key*: a customer with fewer than 512 orders is filtered in the read, and the rows of larger keys in the projector.
The fan-out therefore remains for an index on sellers with such a filter.

## Measurements

One node of 8g on four cores of a busy machine, with 4 million orders, 3 million of one product. One run each, from the last repricing to its token read.

| Repricings | Flat | These layouts |
| --- | --- | --- |
| 1 | 12.0 s | 13 ms |
| 100 at 10/s | 14.8 s | 5 ms, with a page p99 of 3 ms |
| 1,000 at 100/s | Not run | 1 ms, with a page p99 of 4 ms |

## What remains

- An aggregate over a joined column, such as a cart's total, is still flat. The same threshold would work: store the rows of small groups and add them up in the read,
  with code that the audit does not share.
- A product that is spread over many keys, as in an index on (customer, price), has only small groups. Sorting small keys in the read would remove that fan-out.
- An index gets one of the two layouts, not both. `CREATE` gives no notice of a fan-out that remains.
- A filter on a large key could be applied to whole groups.
