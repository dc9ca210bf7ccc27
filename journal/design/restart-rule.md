# Restarting from an old or empty disk

## Problem

Raft assumes that a disk remembers votes and acknowledgements. A restored volume, a replaced machine or a truncated corrupt log
breaks that, and the node cannot detect it: every marker that it could write is itself part of the old state. With plain Raft,
a model checker found two leaders in one term within five steps.

## The first proposal was wrong

We first planned: query a majority of the peers once, let them fence the asker's older incarnations, copy a log if there is no
leader, and skip all this for a new cluster. Seven schedules break it. Each is a test in `RestartRuleTest`; nodes are A to E.

| # | Schedule | Remedy |
| --- | --- | --- |
| 1 | B votes for A, loses its disk and asks only C, D and E, which have not seen the term. It votes again. | Ask all members |
| 2 | B acknowledges an entry to A, loses its disk and asks only C, D and E. A commits on that acknowledgement, and B elects D without the entry. | Ask all members |
| 3 | B and C both lose a committed entry, and B takes C's empty reply as part of its majority. | Ask all members |
| 4 | Candidate A loses its disk, campaigns in the same term again and counts a delayed vote from a voter that has since forgotten it. | Votes name the candidate's incarnation |
| 5 | Random incarnation ids have no order, so a delayed query makes peers fence the running process. | No fencing |
| 6 | The floor is an uncommitted entry whose only copy is then lost. Nobody ever votes. | Refresh the floor |
| 7 | A copy from a deposed leader has a higher position, and overwrites an older entry that has committed. | Discard such a copy |

The final rule (docs/replication.md) honours an old incarnation's promises instead of revoking them.

## Evidence before the implementation

Two separate C++ programs checked the rule with fixed membership and no snapshots. A bounded exhaustive search found no violation
in up to 47 million states for three nodes and 56 million for five. A message-level simulation passed 1,000,000 seeds. Both used
a variant in which a node below its floor may vote for a candidate at or above it. We chose the stricter variant, no vote before
the entries are held, because it is the literal promise. It needs leaderless copying, and passed 200,000 seeds but no search.

Every weakening failed: one pass, no abstention, replies from the disk only, commit without the leader's fsync, an exception for
empty disks (910 of 20,000 seeds), no refresh (40), no replies while recovering (15,440), no copying (11,164). Random seeds never
found the missing incarnation, the single pass or the missing leader fsync, so those are scripted tests here too.

## What the implementation added

- **Incremental copying.** The model installed a whole log atomically. We copy chunks, each only from a log with a higher position
  than the local one, which therefore holds everything local that can commit.
- **Corruption is a rollback that the node knows about.** It cuts its log and says so in its replies, and a group with a damaged
  majority refuses to recover. No second repair protocol was needed.
- **Learners are queried too.** A learner can hold its own uncommitted promotion and campaign, unseen by the voters. This came from
  reasoning, not from a failing seed.

The simulators then found three faults in our own extensions.

| Fault | Frequency | Fix |
| --- | --- | --- |
| A delayed first request reopened a snapshot, and the receiver mixed chunks of two states. | 2 of 3,000 Raft seeds | Chunks name their snapshot |
| A group moved from {0,1,2} to {2,5,6}. Nodes 0 and 1 later rejoined with empty logs just as node 2 returned with an old disk. The three confirmed the obsolete membership and elected a second leader. | 1 of 20,000 Raft seeds | A joining replica's reply needs a majority of its known voters |
| A controller voter that is not a seed lost its disk while another restarted. It did not know that it was a member, never answered, and the cluster deadlocked. | 9 of 3,000 cluster seeds | A node without a controller starts a replica when it is queried |

We had assumed that removed replicas stay silent, and missed that deleting a log on removal is a disk loss that nobody counts. The
first fix applied the condition to every recovering replica. It blocked the next normal start after `--unsafe-accept-data-loss`,
where the known voters are gone, so it now applies only to joining ones.

Membership changes and snapshots under this rule have simulation evidence only: no proof and no exhaustive search.
