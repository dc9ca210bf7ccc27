# Creating a cluster needs a file

## Problem

Seeds whose logs were all empty created a cluster. Three former seeds that were emptied, and cut off from the nodes that had succeeded them,
therefore started a second one and acknowledged writes that the real one never saw. They have the same disks and receive the same messages as the
seeds of a new cluster, so only the operator can tell the two apart. A [sole seed](../bugs/membership/sole-seed-forks-cluster.md) already needed a file.

| Option | Verdict |
| --- | --- |
| Listen for an existing cluster first, as before (1.5 s) | Fails whenever the cut lasts longer, and delays every new cluster |
| An option such as `--create` | Stays in the service's configuration, and so is present again after the disk is lost |
| A command sent to a running seed | Needs an authenticated endpoint before any user exists |
| The file on every seed | No safer: the restart rule already waits until all seeds have shown empty logs |
| **The file `create-cluster` on any one seed** | Lost with the disk, and one step for the operator |

## Design

The marked seed's second pass of recovery queries tells the others that their empty logs are no loss. The node deletes the file once it has stored
the cluster's identity, and ignores it from then on. Until then it looks for the file every second, because the likeliest mistake is to start the
nodes first. Unmarked seeds would have logged that their logs were lost and a backup was needed; that error now needs a group that is known to have existed.

Empty seeds no longer listen first, so a new cluster starts 1.5 s sooner.

## Not covered

A disk that is restored from the time when its node was the controller's only voter. It is identical to the disk of a one-node cluster that restarts,
and requiring a file at each such restart would end unattended restarts.

## A bug that the new timing exposed

One seed of `replacedMachineDoesNotDisplaceARunningReplacementAtItsAddress` now let the replacement lead the controller. The old machine's start then fences that leader,
which sends its status to nobody else, so the next leader takes the old machine for a restart. The README lists this. The test now arranges who leads: the
follower's case keeps its assertions on every seed, and the leader's case is an expected failure.

## Tests

`emptiedFormerSeedsServeNothingWhileCutOff`, which was an expected failure, and `seedsWaitUntilOneHasTheCreationMarkerAndThenDeleteIt` in
`NodeIdentitySimulationTest`.
