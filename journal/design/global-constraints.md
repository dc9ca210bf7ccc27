# Unique indexes and referential actions across shards

## Problem

`UNIQUE` had to contain the shard key, and a table that other shards reference refused `DELETE`. So a unique email address, deleting a product and erasing a customer all failed,
and Django could not create its own tables. With [atomic commit](atomic-commit.md) the writes could be made together. What remained was to exclude the races without slowing the main
job, whose every order references a product on another shard and checks it in [a set of keys](parent-keys.md) on its own lane.

[The manual](../../docs/constraints.md#how-they-are-enforced) has the rules. Only the chosen options were built; the others were rejected by argument.

## Who enforces

| Option | Why not |
| --- | --- |
| The gateway predicts the changed keys from the plan | An `UPDATE`, a cascade and a volatile default are evaluated on the shard. It would save a round trip only for plain inserts |
| A shard asks the other shards itself | It would hold locks for transactions whose coordinator does not know them, so savepoints, leases and deadlock detection would all exist twice |
| **The shard reports the changed keys, and the gateway adds statements** | Chosen. They are ordinary parts of the transaction. A write without such constraints reports nothing and stays one request |

## Unique indexes

| Option | Why not |
| --- | --- |
| A hidden table in the catalog | Every listing, backup, feed, rename, truncation and undo would have to know it |
| A dataflow index | It lags, so it cannot refuse a write |
| **Entries in the key space of local indexes, on the shard of their hash** | Chosen. Truncation, drop, snapshots and prepare entries already handled that key space |

The hash covers all keys, so `(tenant, email)` does not put a tenant on one lock. The price is that the index serves no range. Equality needed no new read path, because a scan at a cut already
reconstructs index entries.

A build blocks writers, as PostgreSQL's does without `CONCURRENTLY`. An online build would have to lock each row while it writes its entry.

## Removing a parent

| Option | Why not |
| --- | --- |
| A child locks the parent on the parent's shard | Every order would become a transaction of two shards |
| A lock on the whole parent table | Deleting one product would stop all orders. It is kept for transactions of over 128 KiB of keys |
| Check the fences again when a child commits | This was the plan. A child would fail at `COMMIT` where PostgreSQL makes the deletion wait |
| **A shared lock on the child's shard, and a fence on every shard** | Chosen. A child that commits within one task of the loop takes no lock, and pays one test of an empty set |

- **A fence blocks new children before it is granted.** Otherwise overlapping checkouts would starve a fence on a whole table. A transaction that the fence waits for is exempt, or its second child would deadlock.
- **A blocked child gives up the row locks of its request**, since the cascade may need them.
- **The children are found by ordinary statements**, planned by the gateway. So they use indexes, see the transaction's own writes, and cascade further without new code. A queue replaces the recursion.
- **Followers forget keys too.** Emptying the set at each election would have been simpler, but would reload 30 million keys after every failover. A fence is therefore in the prepare or commit entry.
- **A cost:** a reference check that misses the set now confirms the parent's leader, because a committed row can disappear.

## Deferred keys

Reporting each child to the gateway would have cost every Django insert a round trip. Instead a request names the keys to skip, and a last statement makes each shard transaction check its own write set. A request that
names nothing checks at once, so a batch or a new plan cannot skip a check by accident.

## What went wrong

- **Deleting many parents was quadratic.** `= ANY($1)` searches an array parameter linearly, and each search read the child table under every locked value. Three nodes of two loops on a busy machine, one run each,
  with 97,000 order lines:

  | | 50,000 products | 100,000 customers with cascades | New keys for 20,000 customers |
  | --- | --- | --- | --- |
  | First version | 81 s | 23 s | 13 s |
  | Keys as literals, which are hashed | 17.6 s | 22.6 s | 9.0 s |
  | And no read of locked values in unused tables, nor of the parents without a child | 3.3 s | 5.8 s | 5.7 s |

- **Moved rows were inserted as separate statements**, so rows that reference each other failed. The comparison with PostgreSQL found it.
- **A moved row checked a key that a later action updates**, so `ON UPDATE CASCADE` failed for a row with two changed parents. An independent tester found it. Such checks now follow the
  last action, like deferred ones. Skipping unchanged keys, as PostgreSQL does, would let a concurrent deletion miss the moving child.
- **Three planted bugs only seemed to be detected.** Their expected text matched the table of counts, and six seeds failed anyway because two workloads used one table name. They now have scripted tests.

## On real processes

Three nodes ran checkouts, refunds, sign-ups with 60 contended addresses, deletions of customers and products, and repricings of 100,000 products for four minutes, while a node was killed 18 times.
All 332 checks at one cut found whole transactions, no duplicate and no orphan, and no lock or entry remained. 15 of 37 repricings failed with `40P01`: a large statement locks its values concurrently,
and `stock` shares its lock with `products`.

## Not built

A foreign key to a unique index would use the entry as the parent key. That needs `FindRows`, `ListKeys` and `UncoveredInsertions` for index entries, a fence on each released entry, and the same for a local
index, whose entries may not exist yet.

## References to unique columns, and deferred uniqueness

Schemas that reference a code or an email address could not be created, nor could a sortable list with `UNIQUE (list, rank) DEFERRABLE`. The options were compared by reasoning, and none was timed.

| Option for the references | Outcome |
| --- | --- |
| Extend the shards' check, parent key caches and fences to index entries | Children would share the key and usually need no request. But five mechanisms identify a parent by a row's storage key, and a local index has no entries until its value is next written. |
| **The gateway locks what a removal must lock anyway** | Chosen. It adds no message and no state to a shard, and the removal needs no fence on every shard. Children of one parent wait for each other, as writers of a hot row do. |

A deferrable constraint is a global index even if it includes the shard key, because a shard checks a local index row by row and could not hold a duplicate. Sending only the net change of the entries
at the commit needs no representation of a duplicate either. The cost is that the constraint serves no range scan.

`ConstraintSimulationTest` draws the three kinds of parent key for the same races, and `unique-keys.sql` compares both features with PostgreSQL.

## Deep cascades

Each level of a cascade searched the child table with the transaction's own rows, which it fetched for every value that the cascade had locked so far. That is quadratic. A row that the transaction has deleted is harmless in that search, because
the shard evaluates the condition again. So the search now reads only the cut, unless the transaction has inserted or updated rows of the table. Deleting a chain of 600 rows on three nodes with 64 shards, on four cores of a busy machine, alternating after one warm-up run:
6.9, 6.2 and 6.1 s before, and 4.6, 3.6 and 3.0 s after.

Each level still fences and scans every shard. Fencing the whole table after some levels would remove a third of those requests, but block all new children. Reading all descendants at one cut needs memory for the table, and a second pass under the locks. Neither was built.
