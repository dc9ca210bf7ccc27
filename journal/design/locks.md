# Locks

## Problem

In 0.3.0 a lock covered one shard key value in every table, and an idle holder lost it after 5 s if another transaction waited. Two
refunds that each took `FOR UPDATE` and then called a payment service for 6 s both paid. Two `per_key` transactions that updated keys 1
and 2 in opposite order committed half of one, because a waiting participant counted as idle. The timeout could not simply go: it also
ended every deadlock, freed the locks of dead gateways, and let Flyway insert history row 1 while its migration held value 1.

## What a lock covers

These options were compared by reasoning. Only the last was built.

| Option | Verdict |
| --- | --- |
| The value in all tables, without the timeout | Customer 1 blocks product 1 without limit, and Flyway waits for itself forever |
| The same, but let transactions on other tables pass an idle holder | Table locks with a delay: the same deadlocks, and the delay too |
| Rows, as in PostgreSQL | Needs range locks to stay as isolated as the manual says, and a lock per row on the write path |
| The value in one table | An order and its customer, written in either order, would deadlock. Cascades lock further tables anyway |
| **The value in a group of tables that foreign keys on the shard key connect** | The usual model still has one lock. A holder locks every further group that it reads or writes under the value, so histories under a value stay serializable |

A lock is a set of table ids, and two locks conflict if their sets intersect. A group id would be wrong while a new foreign key merges two
groups under open transactions.

**Programs that can now deadlock:** transactions of several requests that use two unconnected tables under one value in opposite
order. A scan counts as a use, because it reads the rows under the locked value through the transaction. A request takes all its tables
at once and holds nothing while it waits. Bulk batches and pipelined `per_key` blocks lock their values in ascending order and are not victims,
unless a batch's session also holds `FOR UPDATE` locks: two such bulk writes waited for each other forever in the first version.

**Views take no lock.** Locking their tables would make a checkout of customer 1 that reads a product page block product 1. So a
view over an unconnected table can now change under a locked value; the changelog has the upgrade step.

A request for two groups could starve if later requests always passed it. If none could, it would pass a long wait on to unrelated
tables, and add edges to the wait graph. It therefore reserves its free groups for one second in ten.

## How long it lasts

| How 0.3.0 lost a lock while its session went on | Now |
| --- | --- |
| Idle for 5 s or 10 minutes | The gateway renews a lease every second. Only the leader that expires it could have committed the transaction, so safety needs no clock. A transaction of one request has no lease |
| A planned leader move, after 0.5 s | The move is postponed. Sending open write sets to the successor would avoid that delay, and was not built. A node that is being stopped still moves after 0.5 s |
| A schema conflict or the memory limit, then `ROLLBACK TO` | Only the statement fails |
| A bulk write or DDL under `per_key` committed every key | Keys without writes stay locked, and the session's batches share those locks |
| A `per_key` commit began after one participant was lost | All are confirmed first, which costs one more round |

The 20 s limit on waits is gone too. A request cannot stay pending for hours, though: the leader keeps every response after a client's
lowest pending one. So it answers after 0.4 s with the holders, and the client repeats the request and keeps its queue position.

## Deadlocks

Wound-wait and timeouts abort transactions that are in no cycle. If shards reported the waits, every request would have to name its
session, and advisory and table locks would need paths of their own. So the gateway reports, after one second, which lock ids its session
holds and which it awaits. The controller only compares ids, so prepared transactions and fences need just another kind of `LockId`.

- A row lock is named by its shard transaction, not its session. Otherwise a delayed rollback would look like a cycle.
- Reports describe different moments. A cycle counts only if each wait was reported again after the controller knew all of them.
- The victim is the abortable wait that began last, and learns it in the reply to its own report. So the controller stores no decision,
  and a new leader selects the same victim.

DDL that waits for a table lock is not in the graph. It ends at `lockstep.wait_timeout`.

### The victim is the smallest transaction

A product shares its lock with its stock, so a repricing of 100,000 products deadlocks with checkouts. It begins a new wait with each round of requests, so it was nearly always the wait that began last.

| Option | Verdict |
| --- | --- |
| The transaction that began last | A checkout that began just before the repricing still wins |
| The fewest rows at each report | Two detectors could rank the same waits differently, and abort both |
| **The fewest rows when the wait begins** | Chosen. Up to 64 rows count as equal, so small transactions keep the earlier rule. A bulk write counts as the largest, since its abort leaves committed batches |

Three nodes ran on four cores of a busy machine. Alone, the repricing takes 0.6 to 1.0 s. Each checkout is an open transaction that updates the stock of three random products.

| Checkout clients | Before | After |
| --- | --- | --- |
| 16, in ascending order | `40P01` in 4 of 4 runs, after about 2 s | 5.0; 5.0; 1.9 s |
| 64, in ascending order | Not run | 19.0; 9.1; 18.3 s |
| 16, in any order | Not run | 15.1; 19.3; 16.2; 11.4; 15.1; 18.8; 15.5; 8.9; 15.5 s |
| The same, if a large transaction reports without the delay of 1 s, alternating with the row above | | 13.1; 18.8; 14.6; 9.9; 10.4; 14.3; 13.4; 16.2; 10.3 s |

The ranges of the last two rows overlap, so that change was dropped. The statement now finishes, but the checkouts that need its products wait as long as it takes. Each repricing met about 15 deadlocks, mostly one after
another, and the client of each victim began a new checkout that could form the next. In PostgreSQL these transactions do not conflict at all. What stands in the way is the lock on the table group.

## Evidence

On three local processes the refund is paid once, and the opposite-order script ends within 2.3 s with one commit and one `40P01`.
`RandomLockSimulationTest` passed 400 seeds, half of them with faults. The half that lock in one order had no `40P01`.
The cost on the write path was not measured; an uncontended transaction of one request sends no further message.

We missed that cached statements keep only the tables that they use, so a group of three tables failed with `42P01` until the random
statement tests found it.

A request with a stale plan at first kept its locks. With six autocommit writers on one value, that caused 5 deadlocks in 82 migrations that
added and filled a column, and one in 186 rounds of adding a foreign key. Such a request now releases the locks that it added.
