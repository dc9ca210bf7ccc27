# Two failing feature seeds

**Found by** `FeatureSimulationTest`, in 2,000 fresh seeds of each of its tests. Both are open and have not been analysed. They replay on commit 87352179.

| Seed | Test | Failure |
| --- | --- | --- |
| 3301551 | With small memory | `REFRESH MATERIALIZED VIEW` had no response after two minutes. The new [wait for earlier generations](large-definitions.md#repeated-rebuilds) is a suspect |
| 3300782 | Under faults | An `UPDATE ... FROM` got `72000`, because a shard no longer had the state that it scanned |
