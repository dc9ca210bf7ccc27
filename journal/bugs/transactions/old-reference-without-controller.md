# References to old rows failed without a controller majority

Found by an independent model tester of histories. About a minute after the controller lost its majority, inserts that referenced
old rows on another shard got `55P03`.

## Cause

A reference waits for a cut that covers the parent's insertion. For a stored row, its leader reported the index of the store's last
write. The periodic write moved that index beyond the last cut, and no further cut came.

## Fix

While the store is ahead of the latest cut, `UncoveredInsertions` reads the log between them into a Bloom filter of inserted keys. A
stored row that is not in the filter is reported at the cut's index. It needs no state from before a leader change.

Rejected: postponing the store's writes, whose backlog is bounded, and reading the parent at the cut, whose before images are too.

## Cost

1 MiB per leader that is asked during the outage, and one pass over its log. A false positive makes a reference to an old row wait
as before: by the filter's size, about one in 10,000 after 100,000 insertions on the shard, and one in 40 after a million. A parent that
was updated since the store's last write also waits.

## Test

`writeMayReferenceAnOldRow` and `writeStillWaitsForARowThatWasStoredAfterTheLastCut` in `ControllerOutageSimulationTest`.
