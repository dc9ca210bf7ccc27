# Failover, stalled disks and capacity

## Problem

| Fault | What users saw | Cause |
| --- | --- | --- |
| A process crashes | Writes waited 1.3 s | The closed connection told no role, so the election timeout ran in full |
| A machine goes silent | The same | Each group drew a timeout of 0.9 to 1.3 s, and a client waits for the worst |
| An fsync hangs | Two connections wrote almost nothing for 72 s, and the node was not `slow` | Each group counted 5 s from its own first unsynced entry |
| A machine loses half its CPU | On 24 machines, nodes were marked slow 80 times in 45 minutes, mostly the same five | A mark was all or nothing, and its end returned every leadership |

## Failover

`PeerHealth` holds what the transport knows of each peer: it refuses connections, or it is making progress behind a large message or a long task. When a connection closes,
`StopDetector` tries to open another. A refusal makes followers campaign and grant pre-votes at once, and makes gateways ask for the new leader. A closed
connection alone is no evidence, since links also close on TCP timeouts. A wrong refusal costs nothing unless a majority sees it, because the pre-vote fails.

Each group has one first successor, chosen by a hash of its id, and the other voters wait longer. If all campaigned at once, the node whose clock ticks first would win
every group. A voter that refuses a candidate for its shorter log campaigns itself.

We did not shorten the timeout for silence. A fixed 0.9 s for the first successor already meets the target of 1 s, and it is the old minimum, so no shorter stall causes an
election than before. A stall of 0.9 to 1.3 s now moves all of a node's groups, where it moved some. The simulator shows no vote request under 400 ms pauses and 5% message loss; it does not model TCP's retransmission delays.

`SilenceTimer` replaces the three copies of the rule that counts silence, in `Follower`, `FollowerProgress` and `NodeTracker`. Requests to the controller now follow a new
leader when the metadata names it, instead of after their 1 s timeout.

A shard without a leader held each of its requests for 10 s, so it soon occupied every connection of a pool. After the first such timeout, an event loop now fails that shard's
unsent requests in 0.1 s. The first 10 s remain, because a shorter wait would turn the restart of a majority into errors.

**Not unified then** (see [the health model](health-model.md)): `Upstream`, `LeaseTracker` and `ChangeSubscription` still keep their own timeouts, which measure the age of information or the progress of one stream. The
controller does not use a refusal to mark a node `down`: that would restart builds for a process that returns in 2 s, and nothing waits for it.

## Stalled disks

A write of the shared log that spans five ticks makes the whole lane `STALLED`. Its groups hand over at once, but abort open transactions only after 2 s. Three rules keep a stall of all
disks, as on one shared volume, from moving anything: a successor's last fsync was fast, it has none in flight for over a tick, and its report is recent. We added the last after a test handed over
to a majority that included a node that had just crashed.

The minute for which a recovered disk counted as slow also kept others from escaping *to* it, so one earlier stall anywhere would have brought back the 72 s. It now only delays the
return. It starts at 5 s and grows with each relapse. The price is that a single stall of 0.5 s moves leaderships, which a test used to forbid for up to 1 s: writes cannot be bounded by 1 s otherwise.

## Capacity

| Signal | Verdict |
| --- | --- |
| CPU use | Batching adapts, so it says little ([slow machines](stragglers.md)) |
| The kernel's steal and run queue times | Not tried. They miss a stopped process and a long task, and differ among hypervisors |
| **Event loop delay, searched** | A node looks healthy once its work has left, so `CapacityEstimate` halves its share while it is delayed, and adds a quarter after each healthy period |

`LeaderPlanner` evens out leaderships per share. The thresholds are those that the earlier large runs left; the probe now samples twice as often. In the simulator:

| Scenario | Result |
| --- | --- |
| 2 of 12 nodes paused for 50 of every 100 ms, changing every minute | Half of their leaderships, and the controller's, leave within 2 s, and later all. No data moves |
| The same, when another node of the trio was slow until just then | Up to 12 s, because that node must first prove healthy |
| A node is delayed whenever it leads more than two of its four shards | After five minutes it leads exactly two for over 98% of the time |

A run of the *old* detector on 12 machines, whose hosts stole 50 to 70% from three of them, changed three rules:

| Observed | Rule |
| --- | --- |
| Two nodes of a trio were slow, and the third could not exceed 1.5 times the mean. One kept its shards for 85 s, at a write p99 of 6.7 s | A node whose share is zero gives up everything |
| A mark cleared three times, because the threshold rose with the peers' delay, to 29 ms | A share rises only after 8 s within twice the peers' delay |
| Two of the controller's three voters were slow, and a cut took 24 to 51 ms instead of 7 | One voter then moves. A single slow follower delays nothing, and stays |

**The new rules have not run on separate machines.** The threshold of six times the peers' delay still misses a slow machine while a third of its peers are slow too.

## Measurements

`testing/measure-failover.sh DIR PORT FAULT --rate 20000 --threads 2 --write-connections 1500 --skip-verify`: three nodes and their client on five cores of a 32-core virtual machine, on which four other
clusters ran. The versions alternated, three runs each, before the last three rules. No answer was wrong. The faults use separate mechanisms, so each row shows one change.

| Fault of node 2 | Slowest write before, ms | After | Worst second of token reads, p99 before, ms | After |
| --- | --- | --- | --- | --- |
| `kill -9` | 1,163; 1,106; 1,114 | **123; 115; 146** | 1,180; 1,044; 1,065 | 276; 218; 287 |
| `kill -STOP` | 1,016; 1,114; 1,212 | **799; 889; 877** | 868; 1,180; 1,163 | 1,032; 995; 975 |
| Hung fsync | 5,669; 6,291; 6,423, and 70 to 429 errors | **561; 487; 590**, and no error | 5,439; 6,554; 6,521 | 590; 590; 758 |
| Stopped for 50 of every 100 ms | 103; 100; 122 | 122; 111; 126 | 155; 118; 130 | 127; 81; 147 |

**At half speed nothing improved in this test:** the write p99 stayed at 40 to 70 ms for about five seconds in both versions. Some writes wait as long as
the node leads any shard, and its share needed two further halvings of 2 s each to reach zero. So a delay of twice the threshold now halves it every 0.5 s. In one later
run, at 8,000 operations per second on four busy cores, the share fell from 50% to zero in 1.2 s, and the write p99 was above 10 ms for three seconds. The target of 2 s is not shown.

## What remains

- A shard with an open interactive transaction leaves a hung disk only after 2 s, plus the 0.5 s that it then waits for that transaction. The benchmark has no such transactions.
- A node in its first minute gets leaderships while its code is cold, and its delay does not count. Its share should start at zero and rise.
- The JDBC driver and the benchmark choose nodes by their own latency, and do not know the shares.
- No single schedule has combined these faults under load and checked the recorded history.
