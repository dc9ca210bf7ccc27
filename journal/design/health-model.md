# One health model

## Problem

After [the failover work](failover.md), six components still judged a silent peer by timeouts of their own, and only two of them knew that a process had ended.
A slow machine was recognized only by its event loop delay, which has two faults. It disappears when the work leaves, so the controller had to search, and a machine that
was still slow got its shards back. And it rises with the work that arrives, so the threshold had to be six times the peers' delay, or [the marks spread](stragglers.md). A machine that
loses 45% of its time, among others that lose 10%, stays below that.

## Silence

`PeerState` has the timeouts, and `PeerHealth.assessPeer` adds what the transport knows. Each component still measures its own wait, because one lane or one link can fail alone.

| Component | Before | Now | Reaction |
| --- | --- | --- | --- |
| `ChangeSubscription` | 150 ms | Late, 150 ms | Reads from the next replica |
| `ProducerSet` | 150 ms | Late | Probes the other replicas |
| `RequestDispatcher` | 200 ms; 1 s | Late; silent, 700 ms | Asks who leads; holds new requests |
| `ReplicaRouter` | Its own latency only | Silent | Ranks the node last |
| `Upstream` | 500 ms; 3 s | Silent; down, 3 s | Uses another parent; is disconnected |
| `LeaseTracker`, Raft | 700 ms | Silent | Suspends the lease; grants pre-votes |
| `NodeTracker` | 3.1 s | Down | Marks the node |

A peer whose port refuses connections is silent at once. One that makes progress behind a long task or a large message is only late, so that cheap alternatives are still tried. We did not share
one component's timeout with the others: reads already hedge after 3 ms, and a stream after 150.

## Stalls

`StallProbe` is a thread that wakes up every 5 ms, and counts the wake-ups that it misses by over a millisecond. It has a shorter time slice than the event loops, so their load hardly delays it.

| Signal | Verdict |
| --- | --- |
| Steal time of the kernel | Misses CPU quotas, signals and collector pauses, and is zero for an idle machine |
| The loops' CPU time against their busy time | Netty's wait and its socket handling are one call, and an idle loop yields no sample |
| The sum of the probe's lateness | Misses the part of a stall that overlaps its sleep: 27% for a true 45%, by calculation |
| **Missed wake-ups at fixed times** | Unbiased but for the tolerance. It costs 200 wake-ups per second |

The share is averaged over eight windows of 100 ms. A window counts once however long it lasted, so a single pause moves nothing. The controller checks it every 100 ms instead of 500.

A node's limit is steeper than its speed. Replication and view maintenance stay when leaderships and reads leave, and we count them as half of the work. So a node at half of the median speed can carry nothing more.

In a node's first minute, stalls count only above 500 writes per second: a new process has more collector pauses, and they moved leaderships on an idle cluster.

## What 24 machines added

A run before these changes showed what the event loop delay misses. One machine had 61% steal and commits of 196 ms, against 10 elsewhere. Its loop delay was 0.3 to 7 ms, and it regained a share, because its
packets queued in the machine's network tunnel, in front of the process. Routed reads also kept going to such machines, at 300 ms each.

| Change | Why |
| --- | --- |
| The kernel's steal time counts where it exceeds the probe's result | We could not check that a hypervisor delays a CPU that wakes from idle as much as a busy one |
| `LinkDelayProbe` measures the round trip to three peers, and takes the first response, less the shortest ever | A slow peer and mere distance do not count. Commit latency would disappear with the leaderships, and includes the followers |
| It pings one peer five times a second while the delay is under 5 ms | Three peers ten times a second raised a node's messages from 94 to 214 per second in `ThousandNodeTest` |
| An unclear sample subtracts from the healthy time, instead of resetting it. Steps after the first take 3 s | With samples every 100 ms, noise alone kept a recovered node below its share. Recovery takes 17 s instead of 32 |
| The JDBC driver and the benchmark count a `slow` node as taking 100 ms | Their own estimate decays in half a second, so they kept probing with enough reads to set the p99. Excluding the node would overload a last healthy replica |
| A busy JDBC client fetches the leaders every 0.5 s | It sent writes through the slow machine for 5 s more. The benchmark's default stays, and `--route-refresh-ms` changes it |

We first took adjacent ids for neighbours on one host, and proposed other zones. Their steal was uncorrelated: with a quarter of the machines slow, one trio in six has two slow members by chance.
**No choice of leaders helps such a trio's commits**, beyond relieving its slow members of all other work.

## Measurements

Six nodes of two cores served 100,000 operations per second, and one at a time was stalled for half of the time, for 15 s each. The baseline is the same commit without the stall limit, the link rule and the
two client changes. Three runs each alternated on a 32-core virtual machine, whose other half ran an overload test.

| | Baseline | With these changes |
| --- | --- | --- |
| From the fault to a share of 50%, s | 0.7, 1.6; 1.2, 1.4; 1.3, 1.6 | Already, 0.6; 0.7, 0.7; 0.7, 0.7 |
| To zero, s | 4.2, 5.5; 2.6, 5.4; 2.4, 5.7 | 1.4, 2.9; 1.8, 2.9; 3.4, 2.8 |
| Token read p99 of the median 2 s window, ms | 24; 24; 24 | 13; **45**; 11 |
| Write p99 of the whole step, ms | 24; 25; 37 | **40; 62**; 14 |
| Order history p99, ms | 5; 11; 98 | 19; 26; 4 |

Detection is twice as fast, and token reads improve when the run is quiet. **The p99 of the whole step did not improve reliably.** Two runs with the changes, and one without, had spikes of 50 to 250 ms that
do not coincide with the faults. In the second, the independent cluster beside it was slow too. We did not find the cause. In the first, two healthy nodes were marked during such a spike.

### The fault schedule

[Its table](../../docs/guarantees.md#measured-recovery) has [a later run](#the-schedule-at-bbc02a84) than this first one, on twelve nodes. A throttled node was at half of its share after 0.4 to 0.9 s, and at zero after 2.4 to 3.8 s. No other node moved, except when the controller's leader was throttled: its
successor was then marked for its own delay, and the controller moved twice.

The worst case was a return with an empty disk. The two other nodes of its trio were marked for their delay, presumably from serving its copies, and fell to zero. **The clients then sent all reads of their partition to the new node** as soon as it was no longer `slow`:
the page p99 rose to 428 ms in the seconds after that. Clients now avoid slow nodes only while those are at most half of the candidates, which we have not measured.

### The schedule at bbc02a84

The longest write beside a hung disk fell from 2.6 to 0.76 s. The controller's leader changed once in ten minutes, when its machine was throttled to half speed.
The host delayed the cores by 58 s in all, and several nodes were marked for a while without a fault of their own.

The benchmark's longest write during a cut-off had been 1.4 s in one run and 10.1 s in the next. In this run its client also logged every write of over 1 s. We meant to log the node too, but a routed connection always reports index 0.
The counts decide it: of 1,536 write connections, 128 go to each node. In the cut-off exactly 128 writes failed at the client's timeout of 10 s, and no other took over 1 s. In the pause, 36 failed and 92 succeeded after up to 10.8 s,
and 172 more took up to 1.2 s. The fault lasts as long as that timeout, so a run shows these writes as successes of 10 s or as failures, by chance.

The warm-up, which is not measured, had writes of up to 10 s and some timeouts in its first 20 s. The full rate begins there at once, on nodes that have only loaded data.

## The controller's moves

At the full load on 24 machines, the controller's leader changed eight times in ten minutes. The logs attribute one change to a machine that lost a quarter of its time for a minute, and seven to
[the rule for link delays](packet-budget.md), which compared the means of one window of 15 s. A node's mean varied between 5 and 35 ms from window to window, with no lasting order among the nodes without projectors.
A node also looked fastest just after it had been slow, because its traffic had left.

We replayed that run's recorded delays through each rule, from every choice of first voters. The replay does not add the controller's own traffic to its leader, so it overstates what a move gains.

| A node must be faster | Changes of the leader in ten minutes: mean; most | Mean delay on a cut's links, ms |
| --- | --- | --- |
| In the last window, as before | 10; 12 | 11.1 |
| In the mean of four windows | 3.5; 5 | 12.8 |
| In the mean of eight | 1.5; 3 | 13.0 |
| In each of two | 5.0; 8 | 13.1 |
| In each of three | 1.6; 4 | 13.0 |
| **In each of four** | 0.8; 2 | 13.2 |
| No moves | 0; 0 | 13.7 |

A window in which a node had less than its full share now disqualifies it. We also tried to keep the leader on a machine until its share is below half. A machine at half speed then
kept the controller for over 2 s in `SkewTest`, so that threshold stays.

### On 64 machines

The leader then changed five times in ten minutes, and twice more as the load began. The logs and the link delays give the causes:

| Moves | Cause | Rule now |
| --- | --- | --- |
| 4 | The leader's loop or link delay halved its share. Two of these nodes had led for under 4 s, so we infer that the controller's own work delayed them | A delay moves the controller only if it lasts for 2 s at a share of zero |
| 1 | 27% stalls against 9%. That machine reached 45% within a minute | Stalls move it from a limit of 45%, which is 34% against 9%. This move would have come 0.5 s later |
| 1 | A link delay of 13 to 17 ms against 4 to 7 on a follower, while the median node had 8 to 11. The node had 6 to 10 once it no longer led | The leader must also have 1.6 times the median node's delay. The voters are chosen for their links, so one of them nearly always looked much faster |
| 1 | A link delay of 14 to 18 ms against a median of 7, which lasted after the move | It would still move |

In those ten minutes the 64 nodes became `slow` 134 times, 100 times for stalls and 34 for delays. Only three nodes reached a share of zero by delays. So
a leader that leaves every `slow` node moves twice in ten minutes even without its own work. By these rules two of the seven moves remain, both off machines that stayed slow.
That is an attribution and no replay, since a leader that stays has other delays.

A limit of a quarter again failed `SkewTest`, in which a machine with 45% stalls against 10% must lose the controller within 2 s.
The time from the log's `Handing the controller over` to the new leader, up to 2.2 s, is mostly a new voter's catch-up or the pacing of transfers, during which the old leader makes cuts.

## A slow disk

With fsyncs of 100 ms, a leader handed over after 6.8 s, because its mean came from fixed windows of 5 s. `SyncTimeMonitor` now keeps a moving mean, and needs it above 50 ms for 3 s.
A test requires that 2 s of slow fsyncs move nothing. Under load, writes queued meanwhile, and the longest took 4 s: the mean needs 0.9 s to rise, and each connection then carries only five writes a second.

| Option | Verdict |
| --- | --- |
| Commit on the two followers' fsyncs alone | It would hide a slow disk entirely, but [the restart rule](restart-rule.md) loses data without the leader's |
| Shorten the 3 s for everyone | A lightly loaded leader would leave for a delay that nobody notices |
| **Three or more slow fsyncs in a row, which last 0.5 s and carry 100 entries** | Chosen. A single fsync of that length already moves the leaders |

In one run of the fault schedule, the longest write then took 0.65 s. With hung fsyncs it took 2.7 s instead of 0.49, we infer because that run also had open transactions, for which a hand-over waited 2 s, and then 0.5 s for their end.

The simulator confirmed that: with an open transaction on each shard, `FailoverSimulationTest` measured 2.4 to 2.5 s on each of three nodes. The leader now hands over once its write has lasted 0.8 s, without waiting,
and the test requires under 1 s. The price is `40001` for the open transactions after an fsync of 0.8 to 2 s, which they used to survive. A leader that is silent for 0.9 s loses them too,
and a stall of all disks still moves nothing.

## Locks of a node that has failed

The benchmark's writes are single requests, so it never showed that an open transaction kept its locks for 10 s after its node was killed. A shard's leader now ends that lease at its next tick, once the node refuses connections.
A wrong refusal costs a transaction only if another waits for it. A paused or cut-off node still keeps its locks for 10 s, because a shorter lease would abort transactions on every long pause.

## A view that no projector can serve

Readiness ignored a lagging view only while each projector partition had a node that was up. If both restarted and could not catch up, as when a shard is dead, they and every restarted view node stayed `recovering` without a limit.
Such a view is now ignored from 30 s of lag. With the usual 3 s, nodes would be ready in the middle of an ordinary recovery.

## A shard without a majority

Its first statements waited for 10 s, which filled an application's pool. Failing all at once would turn a short outage into errors for a single client, and gains nothing while most shards are down.
So only the two oldest statements per event loop wait, once the controller or a refused connection shows that the majority is gone, and only while half of the shards have theirs.

## A view that lags when a shard dies

`laggingViewAdvancesWithoutADeadShard` still fails, and we believe that it must. A cut covers an entry whose only copies are on the dead shard. Later cuts contain writes of other shards that were admitted because of that cut.
A view that shows them without the entry breaks causal cuts, and one that shows the entry cannot be computed.

| Option | Verdict |
| --- | --- |
| Lower the shard's position in later cuts | Other views, scans and admissions have already used the higher one |
| Cut only what the projectors have acknowledged | Passes the test, but one slow consumer then delays every view, and every write gains a round trip |
| Track which writes depend on the missing entries | Needs the dependency vectors that [atomic commit](atomic-commit.md) avoids, and tokens of two kinds |
| **A lagging projector spools its input to disk as it commits** | Leaves only entries in flight at the moment of death. It would fix a view that lags by its own work, though not this test, which drops the messages. Not built |

## What remains

- The stall and link rules have not been compared with the old ones on separate machines.
- With 5% packet loss at one node, the write p99 is TCP's retransmission timeout of 200 ms. The link delay is a median, so nothing moves.
- A controller voter moves only when the majority is slow.
