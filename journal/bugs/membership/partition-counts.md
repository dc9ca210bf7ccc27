# The largest partition counts caused a crash loop

**Found by** an independent model tester of the operator's tools.

**Symptom.** With 1,024 view and 256 projector partitions and four dataflows, nodes of 1g ran out of heap, also after a restart.

**Cause.** Only the ranges were checked. Heap histograms of one empty join view gave about 31 KiB per view replica, 90 KiB per projector
replica, and 450 bytes for each view partition of a projector replica: about 180 MiB per dataflow at those counts.

**Fix.** `PartitionLimits` refuses a setting, a view or an index after which that sum would exceed an eighth of a node, assuming that one
node is lost. Lower counts are always accepted.

**Cost.** Some counts that ran without load are now refused. The limit does not follow nodes that leave, nor the counts given at creation
until a view is created.

**Test.** `ElasticityTest.partitionsThatExceedTheMemoryOfANodeAreRefused`.
