# Change feeds that outlive their subscriber

## Problem

A feed's dataflow ended with its session. Resuming built a new one from a scan of the tables at the subscriber's cut. That failed after 60 s, when the shards no longer
had the cut, and after any DDL, even `CREATE USER`, because only the catalog's version told whether the relation still meant the same. A schema of 85 tables also needed
85 feeds, against a limit of 64, and their consumer could not see a transaction whole.

## Options

These were compared by reasoning; none was benchmarked.

| Option | Why not, or why |
| --- | --- |
| Keep an hour of history in the shards | Every cluster pays for it, with or without a feed. The controller's chain of cuts holds about 40 minutes at full load, and each resumption still scans. |
| Named slots that hold the shards' logs | Only tables, since a view's changes need its operator state. A forgotten slot fills the disks that hold irreplaceable data. |
| Store the version at which each relation last changed | Solves only the DDL. |
| **Let the dataflow run on, and keep its output** | Projectors already store, replicate and bound that output for lagging view replicas. Resuming is a subscription from a cut. |

The price is that a feed computes for an hour after its last subscriber. So the controller keeps only the oldest feed of the same relations, drops one whose
subscriber never completed a cut, and drops idle ones first when feeds reach their count or their share of the plan limit.

DDL needs no history: a dataflow that started before the cut, and whose plan and names still match the catalog, has computed the same relation all along. The controller
drops a feed in the first tick, or the first subscription, that sees a mismatch.

## A mistake avoided

The gateway used to refuse a resumption after DDL, once the controller had started the dataflow. With retention, that dataflow would have stayed, and a second attempt
would have attached to it, with the wrong definition. The check is now in the controller, and `refusesToResumeAcrossAChangeOfItsRelation` tries twice.

## Several relations

They are one `UNION ALL`, whose branches share columns by type, so 85 tables give a row about as wide as the widest. The gateway makes the JSON, because that depends
on the session's time zone, which a dataflow must not.
