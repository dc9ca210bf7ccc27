# Builds that use every machine

## Problem

A rebuild ran at 0.7 to 0.9 million rows/s whatever the size of the cluster, so 2 billion orders would have taken 40 minutes. A load that maintains its views was slower still.
A profile of such a load gave the shards 12% of the CPU time, and projectors and views the rest: every order replaces the rows of three aggregates, in every cut.

| Cause | Change |
| --- | --- |
| An exchange read its producers in partition order. In a build, all consumers therefore read from the first pair of machines, then from the second, and so on | The initial step reads the producers in turns |
| A turn was one frame at first. But shards and view partitions use one hash, so in `order_history` most streams have no row of the spine, and no view received one before the slowest producer had finished its scan | A producer ends a turn on all its streams after each 48 KiB per stream of its total output |
| A consumer left a slow replica of its producer only when the other was three cuts ahead, and a build is one cut. So it ran at the pace of the slowest of all machines | It also leaves a replica that has nothing to send while the other is 16 frames ahead |
| A step wrote its state back whenever a few tens of megabytes were dirty. With a million keys per partition, that is one write to RocksDB for nearly every row | The initial step keeps dirty records in up to two thirds of the cache, and writes them once after its end |
| Rows reached `seller_dashboard` in random order. Every checkpoint stored all chunks again, and an index beyond memory would read and write a chunk per row | The last stage sorts the spine, in compressed runs on disk |
| A scan had one page of 256 KiB in flight, and the 400 streams of a worker shared 16 MiB, which is less than a frame each | With enough memory, pages have 1 MiB, and the streams share an eighth of the worker's memory |
| The six views scan `orders` eight times for each replica, which took 30% of the CPU time on eight machines | The scans that start together on one event loop share their pages |
| Loading the tables ran at a third of its rate after each change of a shard's leader. The new one has no key filter, so it read RocksDB for every row, and those threads starved the background scan that fills the filter | After one absent key, a seek shows that the store has no row with that shard key value |
| `bench load --views-last` built three views twice, first with their implicit indexes | It creates all views in one transaction |
