# Running checksums between projectors and their consumers

## Problem

A pass of the audit takes up to an hour at full size, and a lost price change is served for that long. The goal is to notice a lost, repeated or altered
change within 10 s, at a cost that does not grow with the data.

## Options

None but the last was built.

| Option | Verdict |
| --- | --- |
| A checksum in each frame | TLS and the files' CRCs already cover the bytes. It misses a frame that is never delivered, and a projector that computed the wrong bytes |
| Compare the two copies of a frame that a consumer receives | Nearly free, but a consumer with a local projector, a large fan-out or a backlog receives one copy, and an absent frame has nothing to compare |
| Sums over fixed windows of cuts | An idle cluster makes no further cut, so the last window never closes |
| Shards hash the rows that each spine must have, and view replicas those that they apply | The only one that also catches a defect common to all projectors, and a wrong application. It needs the views' plans on the shards' write path, and treatment of prepared transactions and of each layout. It was [built later](table-checksums.md) |
| **Each side sums the frames that it has seen since it started, and the difference of the sums must never change** | Built |

A sum that starts anywhere needs no stored state and no change of a format, so a restart, a copy or an upgrade cannot cause a false alarm: the producer names the first cut of its sum, and a new
first cut starts a new baseline. A probe that is lost or unanswered loses no coverage, because the next comparison includes its cuts. The probes already went to
every replica of a producer every two seconds, so there is no new message.

The comparison must cover **every stage**. An exchange takes each frame from whichever replica is first, so a wrong early stage feeds both replicas of the next
one, which then agree with each other.

The consumer asks for the cut that it had reached at the previous probe. Asking for its current cut would never compare the slower replica, which has not reached
it. That costs two seconds of delay, and 16 to 24 KiB of recent sums per busy stream on the producer.

The check turns "replicas of a projector emit identical frames" from an assumption into an alarm. The simulations fail on any recorded mismatch, so they test
for false alarms through all their faults.

## Measurements

`ChecksumSimulationTest` alters, empties and doubles a frame, loses a price change, and alters a shard's stream to one projector. Each is named or recorded within 10 s.
`ChecksumIT` plants them [on real processes](table-checksums.md#measurements).

Six nodes of four cores on one 32-core virtual AMD EPYC served 94,000 reads/s and 7,000 writes/s over 5 million orders. In three alternating runs they used 188, 180 and 171 s of CPU in 10 s without the sums, and
194, 182 and 187 s with them and the [compression of cold blocks](view-capacity.md), which were not measured separately. The ranges overlap, but every pair is higher, by 1 to 9%. The latency limits held in all runs.
