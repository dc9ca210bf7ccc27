# Correlated subqueries, and equalities inside OR

## Problem

Two shapes from TPC-H took about 30 s on 60,000 rows. Q19 repeats its join equality in each branch of an `OR`, so the join was a cross product.
Q21 has `EXISTS` with an equality and `<>`, so it sent one request to a shard for each outer row. Without a matching key, each row caused a whole scan.

## OR

| Option | Verdict |
| --- | --- |
| Factor the common conjuncts out, as PostgreSQL does | Not built. It reorders evaluation, so `(x <> 0 AND 10 / x = 2) OR ...` could start to fail |
| **Keep the `OR`, and add what it implies** | Only conjuncts that cannot fail are added, and join equalities. Each input also gets the `OR` of its own conditions |

Views do not get this rewrite, because the layout of their stored state follows from the optimized plan.

## Subqueries

| Option | Verdict |
| --- | --- |
| Rewrite to semi and anti joins | Not built. Without statistics, 2,000 outer rows would scan an inner table of any size. A join that spills also loses the order, and each form of subquery needs its own rule |
| Load the whole inner relation after some runs | Not built. One operator has 8 MiB on a node of 1g |
| **Read the inner rows for a batch of outer rows** | It serves every form, keeps the order, and evaluates nothing for a row that does not need it |

Batches double from one row up to 1,000 key combinations. One that exceeds the memory runs row by row, and halves the later ones. So an inner table without a
matching key is still scanned once per 1,000 keys.

Times in seconds on 60,000 line items, with three nodes of 1g on a machine that had a load average of 25 to 40. The ranges omit
one warm-up run. PostgreSQL 18 had the same data and statistics.

| Query | Before | Batches | PostgreSQL |
| --- | --- | --- | --- |
| Q19 | 25, on other data | 0.06 to 0.09 | 0.07 |
| Q21 | 28 to 31 | 0.76 to 0.89 | 0.01 |
| Q17: an average by a column without an index | 43 to 57 | 0.16 to 0.25 | 7.2 |
| `NOT EXISTS` by a column without an index | 28 | 0.13 to 0.21 | 0.01 |

Planning each run over its loaded rows was then 70% of Q21's time in the executor. `EXISTS` over one scan now compiles its condition once. On a busier machine, Q21 then took 2.3 times as long as Q17 instead of 4.7 times.
The rest is the written join order: the subqueries run for every line item, before the joins discard most of them.

## Mistakes

- The first build never handed its scans to the batching operator. 4,000 random queries agreed with PostgreSQL, and only the timing showed it. A unit test now counts scans.
- Q17 stayed slow, because its subquery was in a join's residual. An inner join now leaves such conjuncts to a filter.
