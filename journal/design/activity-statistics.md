# Session and statement statistics that a page read does not pay for

## Problem

An operator needs `pg_stat_activity`, `pg_locks` and `pg_stat_statements` for the whole cluster. PostgreSQL reads the clock several times per
statement and updates shared memory. A page read here takes about 5 µs of one core, with no shared writes.

## Options

| Option | Why not, or why |
| --- | --- |
| Read the clock at the start and end of each statement | Two clock calls on every page read. Not built. |
| Report sessions to the controller | A message per state change, and stale answers. Not built. |
| **Keep state on the session's event loop, and collect it on a query** | A query of the view asks every node; a statement only writes fields of its own loop. |

Start times come from a clock that a timer advances every 10 ms. Every wait is timed. Of the statements that do not wait, one in 61 is timed; a prime, so that
a client's repeating pattern of statements is unlikely to hide one of them. A process id is `node id × 100,000 + n`, so any node can route a cancel request
or `pg_terminate_backend`. A node that does not answer in 3 s is left out with a warning, since these views matter most during an outage.

Table sizes follow the same rule: nothing is counted on the write path. One replica of each shard adds the store's estimate of a key range to its
unwritten changes, once per statement for all tables.

## Measurement

One node and the load generator on four cores, `bench run --only-page order_history --reads-per-write Infinity --depth 16 --connections 128`, 5,000 customers,
alternating runs of `274bab61` and `5565ad15`, which also adds the check of grants.

| Commit | Reads/s | Median |
| --- | --- | --- |
| Before | 667,270; 841,466; 856,243 | 841,466 |
| After | 792,019; 879,098; 804,838 | 804,838 |

The medians differ by 4%, and the runs of one commit by up to 28%. So this excludes a large cost, but not one of a few percent. The comparison of the
search path, which came later, was not measured.
