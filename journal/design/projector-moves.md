# Projectors move only with the nodes

## Problem

[Spans](projector-spans.md) ran each dataflow on one pair of projectors, and moved it to more pairs with its load. [At full size](time-table.md) the moves cost more than the placement gained:

- Dataflows contracted at 25% of the load, and needed ten minutes at 100% to spread again. 99% of the refused writes fell into that time.
- A node was killed just after a contraction. Its sibling was 6 to 10 s behind, and 97% of the page reads timed out for 30 s.
- During the bulk load, the output of the largest index filled the disk of one pair.
- Stages that had been copied found their input expired, and were copied again.

## Options

| Option | Verdict |
| --- | --- |
| Contract by the last hour's peak, and count either lagging replica as an overload | Not built. Any load that exceeds the last hour's, such as each morning's, still starts its copies during the overload that they should end |
| Start on one pair, and only spread | Not built. The first peak has the same problem, and every cluster that has had a bulk load ends on all pairs |
| A fixed span of two pairs | Not built. Nothing would even out the disks and loops of dataflows whose sizes differ by a factor of a hundred |
| **Every dataflow on all pairs** | Built. The hash of the key balances CPU time and disk space, and the load never moves state |

We give up a measured gain below the full load. On 24 machines at half of it, a token read took 66 ms on one pair and 155 on all, in one run each; on twelve local nodes, 14 and 15 ms. At the full load, the dataflows had to spread anyway.
`projector_partitions = 1` or `2` still gives a small load few machines. The change deleted the balancer, its load monitor, nine thresholds and two fields of the protocol.

## The moves that remain

A drain, a dead node, new nodes and a pair of two slow machines still replace a replica. Three rules make that safe:

| Rule | Before |
| --- | --- |
| The old replica leaves only when the target set has as many current replicas as the whole placement, up to its size | One current replica sufficed. The other could be 200 cuts behind, or down |
| A replica that is copying holds the retained cut | It reported a failure, and failed replicas held nothing. The logs of the full-size run show a copy of 68 s, against a retention of 60 s, whose stage was dropped 0.1 s after it had started |
| A node downloads four stages at a time, and prefers live siblings | All stages started at once, each with a page of 1 MiB in transit on the links of the sibling's frames. Not measured by itself |

`ProjectorMoveSimulationTest` drains a node with a copy that outlasts the retention, and crashes each of the three nodes of the move at different times. Every order must be exact in the view within 250 ms. It fails without either of the first two rules.

On six local processes under 4,000 checked operations/s, we drained a projector node three times, and 0.3 s later killed the remaining, the added and the drained node in turn. Only the eight connections to the killed nodes failed.
The slowest page took 122 ms and the slowest token read 183 ms, no stage was dropped, no view was rebuilt, and `verify` found all equal. This was one run with 255,000 orders, so the copies were short.

## A node that returns

In a fault test, a node stayed `recovering` for six minutes and received 4.7 GB. Its logs are gone, so we looked for amplification in both ways of returning, with one projector node beside its sibling and 500,000 orders. These are single runs on a busy machine.

| The node returns | Its sibling had received | It received | Until it was `up` |
| --- | --- | --- | --- |
| With an empty disk, 16 s after the load, copying its sibling | 33 MB | 42 MB | 6 s |
| With its disk, having missed four updates of every order | 182 MB | 841 MB | 29 s |

- **An emptied or new replica repeated the build** and every later cut, for as long as the dataflow's start cut was retained. It now asks each live sibling for a checkpoint first, which is the first row.
- **A replay reads the log 4.6 times**, because the stages resume from different checkpoints and run at different speeds, so they rarely share a reader. That is not what takes the time: the operators had 62% of the Java samples, and storing their output 19%.

We did not make the stages wait for each other. It would save traffic but little time, and would let one slow view delay the recovery of the others. The larger gain is to copy instead of replaying after a long outage. That needs the size of the sibling's state to decide,
and a download beside the old checkpoint, which must survive the sibling's failure. It is not built.
