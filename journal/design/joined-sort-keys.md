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

One node of 16g on six cores of an otherwise idle machine, with 5,000 customers and 3.25 million orders, 3 million of one product. The commits e42f2ae1 and a0eddfa4 alternated three times.
Reads are `pgbench -M prepared` with 48 connections on other cores, for 3 s after a warm-up of 2 s, in thousands per second.

| | Flat | These layouts |
| --- | --- | --- |
| From a repricing to the token read of the sorted view, twice per run | 7.1, 6.3; 4.7, 4.6; 5.0, 4.6 s | 23, 6; 7, 9; 13, 8 ms |
| Order history, whose layout is unchanged | 181; 184; 166 | 156; 199; 182 |
| Seller dashboard, whose layout is unchanged | 179; 193; 193 | 158; 173; 186 |
| Sorted by price, any seller | 197; 209; 209 | 144; 156; 183 |
| Sorted by price, the best seller | 192; 222; 215 | 123; 144; 133 |
| Price drops of a customer, of which there are none | 205; 256; 222 | 106; 101; 105 |

So reads of the two new layouts are a quarter to a half slower. The ranges of the standard pages overlap, but the dashboard's median is a tenth lower, and runs this short cannot
exclude such a loss. Their read path gained only tests for a null grouping.

With 20,000 customers and 4 million orders, on four cores of a busy machine, one run each. The page p99 is that of sessions which have seen the new price in another view.

| View | One repricing | 100 at 10/s: the last one; page p99 |
| --- | --- | --- |
| Sorted by price | 13 ms | 5 ms; 3 ms |
| Sum by seller, which stays flat | 5 ms | 2 ms; 1 ms |
| Filtered by price | 209 ms | 332 ms; **469 ms** |

The filtered view misses the target of 100 ms. Its 266 customers with at least 512 orders hold 144,000 orders of that product, which are still rewritten.

[Joining popular rows in the read](read-time-joins.md) replaced both plans, and removed the fan-outs that they left.
