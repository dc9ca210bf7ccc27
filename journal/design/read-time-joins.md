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

## Measurements

All are from one node of 12g on four cores of a busy machine (load average 15 to 70 on 32 cores), at the standard size of 13 million orders. No version was alternated with another,
so they show orders of magnitude. `bench/time-fan-outs.sh` reads 2,000 pages a second from a pool of 20 connections, which also reprices the best seller ten times a second and then reads a page.
`lockstep bench run` adds the standard mix, which saturated at 209,000 operations a second. A run has only 20 to 60 reads after a repricing per page, so we give the slowest. It includes the write.

| Mix, operations/s | Version | `price_drops`: median; slowest, ms | Sorted by price | Any page of the pool, p99 |
| --- | --- | --- | --- | --- |
| 20,000 | Product first | 2.8; 18 | 2.8; 16 | 4.5 |
| 104,000, after saturation | Product first | Refused | Refused | |
| 104,000, on a cold node | Group first; filtered keys from 1,024 rows | Timed out | Timed out | |
| 104,000, twice | The same | 230, 43; 1,062, 957 | 74, 14; 1,124, 129 | 590, 105 |
| 104,000, three times | Filtered keys from 8,192 rows (kept) | 9, 10, 8; 101, 52, 40 | 11, 12, 10; 857, 267, 605 | 12, 10, 11 |

In the last runs, `cart_total` took at most 66 ms and the sum by seller at most 137 ms. The mix's own pages had a p99 of 13, 10 and 6 ms.
The threshold of 1,024 failed because each checkout pays another price. The busiest customers therefore have thousands of rows in no group, and the mix reprices their products dozens of times a second.
They will pass 8,192 rows too in a long run. Building `price_drops` fell from 230 s to 21 s between the first and the last version, but the machine's load and the projector's read-ahead changed too.

Saturated reads, in thousands a second, in two runs of 2 s: order history 216, 199; seller dashboard 258, 221; sorted by price 175, 174; `price_drops` 115, 96; `cart_total` 324, 286.

We wrote the two other schemas in `bench/fan-outs/` after the first order of the tests and before the second, and tuned nothing to them. Without the mix, two runs of 8 s:

| Schema | After a change: median; slowest, ms | Other reads, p99 |
| --- | --- | --- |
| Forum: an author with 200,000 followers is suspended | 1.3 to 1.6; 32 | 2.7 |
| Billing: the rate of 500,000 invoices changes; filter | 4 to 5; 14 | 4.1 |
| Billing: sorted, and summed | 16 to 34; 396 | 5.2 |

A planted bug that keeps the entry of a group that has become small was not detected, and cannot be by answers: the entry only opens an empty range.

## What remains

- The sorted view's slowest reads miss the target of 100 ms, and we have not found why. Billing's may come from `FanOutBudget`, which is repaid per cut, and so slowly on a quiet cluster.
- Repricing 100,000 products in one statement under the mix took 9 s, raised the p99 of the mix's pages to 668 ms, and made a third of the mix's writes fail. The sorted view followed 7 s later.
  Builds were running on the same machine. With the first order of the tests, it took 4 s, pages had 13 ms, token reads 202 ms, and the sorted view needed 35 s.
- A flat fan-out still runs on one projector loop and one view thread. A million rows of a sorted index took 1.9 to 2.4 s, with four times as many profile samples in the view's writer as in the projector.
  Applying moved rows as two ascending runs (`ChangeQueue`) took a third off the writer's samples, and gave 1.4 to 2.0 s, in five repricings each. Three million rows in 0.5 s need several writers for one key.

[A later entry](price-view-tails.md) continues with these.
