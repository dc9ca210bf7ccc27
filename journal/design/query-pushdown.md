# Moving ad hoc queries to their data

## Problem

[The first comparison](client-interfaces.md) had only statements that we expected to work well. Adding ordinary ones showed
larger gaps: a join of one customer's five reviews to `products` took 27.5 ms of CPU against 49 us in PostgreSQL,
`max(customer_id)` 36 ms against 30 us, and a page of a table by key 21 ms against 45 us. All three read far more rows than
they needed.

## Gains

Four million orders, three nodes and the client on 3 cores of a machine with a load average of 45 to 75 on 32 cores. A new
JVM needed minutes to warm up there, so old and new alternated within one set of processes, through temporary switches.
Each cell lists three runs.

| Change | Measure | Without | With |
| --- | --- | --- | --- |
| The keys of a small join input filter the other (`AdaptiveJoinOperator`) | CPU us per join | 25,543; 27,163; 25,906 | 950; 923; 730 |
| The reader's replica confirms the leader | CPU us per row by key | 266; 275; 209 | 213; 157; 141 |
| Executions share the chosen index and its compiled read (`ScanCache`) | CPU us per `IN` list on a view | 313; 163; 119 | 46; 42; 52 |
| Short scans overlay the unwritten entries instead of pinning (`RecentPageReader`) | `IN` lists/s at 500 writes/s | 740; 731; 656 | 1,638; 1,097; 1,440 |
| Scans read values into one buffer, and no keys | CPU us per counted row | 0.88; 0.98; 0.67 | 0.54; 0.62; 0.47 |
| Shards filter and aggregate (`ScanFragment`) | The same | 0.76; 0.67; 0.65 | 0.59; 0.62; 0.55 |

These were measured once, on builds that also differ in other changes and in their warm-up, so they are only indications:

| Change | CPU us before | After |
| --- | --- | --- |
| Backward scans, and `min` or `max` as `LIMIT 1` | 36,163 | 1,827 |
| Shards stop at the `LIMIT` | 21,103 | 3,552 |
| View replicas evaluate computed columns (and filters) | 236 | 37 |
| `COPY` of a view: fields are encoded in place, and rows are not copied twice | 2.5 per row | 1.3 |

Prefetching the ranges of remote view partitions, and using subquery results and `OR` lists as keys, were not measured by
themselves. The table in the manual comes from a build shortly after f7522d7, so its write rows predate later changes to the
write path.

## Wrong guesses and failures

- We expected pushdown to close the gap of scans. It gained 7 to 22% of the CPU time, because every node has every shard here
  and RocksDB's iterator takes three quarters of a scan. Its gain over a network was not measured.
- The first comparison of `RecentPageReader` used two builds and showed it half as fast. The newer process was still
  compiling: the JIT had 31% of its CPU. That is why we switched within one process.
- With the filter in the replica, a scan that matched nothing never yielded its event loop, because slices count the rows
  that the executor sees. `IndexRowSource` now yields between pages.

## What remains

A loop over a shard store with no Lockstep code took 150 to 230 ns per step, 200 to 310 ns with the value, and 16 to 25 us
for a seek and 20 steps (22 to 33 us backward). A direct buffer and disabling RocksDB's performance counters changed less than
the noise. PostgreSQL's whole scan takes 70 to 100 ns per row, so no executor can match it on this store.

We rejected a second cache of packed table ranges without building it. Random writes at full load would invalidate it within
seconds, and a view index already is that cache. Keyed scans on the leader still decode every column, and start again on
another thread when they exceed their time on the loop.
