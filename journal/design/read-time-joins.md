# Joining popular rows in the read

## Problem

[The first layouts](joined-sort-keys.md) left three fan-outs. A filter rewrote the rows of large keys, so `price_drops` had a token read p99 of 469 ms.
A product that is spread over many sorted keys, as in an index on (customer, price), had only small groups. And every cart that held a product had its total rewritten.

## Sort keys and filters

A row is joined either when the product changes or when a page is read. Both costs need a bound for any distribution, because there are no statistics.
Only the last option was built, in two orders.

| Option | Objection |
| --- | --- |
| Raise the threshold of the read filter | A page skips that many rows, and a seller with 3 million orders still fans out |
| Join all rows of popular products in the read | One page may skip all of a seller's orders |
| Sort every small key in the read | Most sellers are small, and their products have no large fan-out. Each page would sort hundreds of rows for nothing |
| An entry for every group | The fan-out is then the number of keys, and a page opens every group of equal price |
| **Three tests in a row: the group's rows, the product's other rows, the key's remaining rows** | Up to three copies of a row in the projector's state |

The first two tests share a threshold of 32. A product that only one seller has is then either flat or one group, so sellers' pages never sort.
A filter is a sort by no keys whose group entries exist only while they pass, so one planner replaced two, and an index can now have both.
Without a sort key, a small key costs the read only a scan, so that test comes first and most rows are stored once.

Our first order (commit 0c71bff5) left every product of under 1,024 rows flat, then tested the key, and then the group. It bounded the cost of one repricing, and we had looked only at the best seller.
But the mix reprices 700 ordinary products a second at half of capacity, and each rewrote about 120 scattered rows in two views. Those views fell behind for good. The bound that matters is on the *average* repricing too.

The earlier layouts counted with an aggregate and joined the counts back to the rows. A plan is a tree, so each use of a count repeated the subplan below it, and three tests would have kept
six or more copies. `GroupTagOperator` keeps a group's rows in one multiset, whose total weight is the count, and passes all rows on in one stream with a tag.
It has no hysteresis, because a restored partition must equal the one that continued. It looks one change ahead, so that an update at the threshold rewrites nothing.

A filter on the joined table alone, such as `is_active`, becomes an outer join with a marker column and a filter on that. No expression of the lookup is then evaluated for a discarded row.

## Aggregates

The spine of a small group is its rows, in the order of all group keys, and the read folds adjacent rows. We rejected partial results for the unpopular products of a group: they need a second
classification, and `DISTINCT` and ordered aggregates have none. The read has aggregate code of its own (`SmallAggregates`), since the audit uses the batch executor's.
