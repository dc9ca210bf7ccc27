# The independent promise check of release 0.4.0

## The question for separate machines

Do P1 to P9 hold when one, most or all machines really lose power, and when they are partitioned or have slow disks, at a load that four shared cores cannot
produce? Local processes share one kernel and one clock, and their recovery there is limited by the processor. Five servers of four cores are the smallest
cluster in which a shard's three replicas are not all nodes, and in which a majority of the nodes can fail while some shards keep theirs.
