# State that several indexes repeat

## Problem

[Each index is its own dataflow](dataflow-per-index.md). Nestmarket computes the ratings four times, the sales and the totals twice, and two indexes hold the same product table. We measured where that matters before
choosing a design. **Nothing below is built.**

## Measurements

**The main job gains little.** In a profile of 24 machines at the full load, all projector stages took 5.7% of the nodes' CPU time, and the aggregates 1.5%. Sharing would save about half of the latter. No state was read from disk.

**So does the disk.** For 2 billion orders and 30 million products, we estimate the tables that two indexes have in common at 10 to 15 bytes per order in all copies. Far more is repeated between the *partitions* of one index:
`order_history` stores a product in each partition that references it, about 230 million rows at 8 partitions. One table of all products on each node would be as large as that.

**Many views over the same joins gain much.** One node ran 28,000 reads/s and 2,100 writes/s on 550,000 orders of 500,000 products. We then added 30 views, each a tenth of `order_history`, `seller_dashboard` or `product_page`
by a range of ids. This is one run on a busy machine; samples are of Java stacks in 15 s.

| | Six views | 36 views |
| --- | --- | --- |
| Cores | 0.99 | 1.66 |
| View memory; projector cache, MB | 289; 59 | 1,575; 349 |
| Samples in aggregates | 115 | 670 |
| Encoding lookup rows | 23 | 191 |
| Encoding spine rows | 36 | 145 |
| Other projector work | 204 | 507 |
| Applying lookup rows | 88 | 726 |
| Other work of the view writer: frames, spines, logs, publication | 295 | 1,072 |
| Reads and everything else | 3,018 | 2,927 |

The further views hold one more copy of the spines, but eleven times the lookups. Lookups cause at least half of the added CPU time, and probably most of the remaining rows, since they are why nearly every cut changes every view.

## Options

| Option | Verdict |
| --- | --- |
| An index takes an aggregate's changes from the stream of the view that already computes it | It saves the first row of samples, a fifth of the increase, and no view memory. It also brings back the hop between pairs that [spans](projector-spans.md) removed |
| One operator graph for all indexes | Every rebuild, repair and merged span would affect all views |
| Send a lookup row only where it is referenced, also with one partition | Saves view memory for selective views, but adds a product table to each dataflow's projector state |
| **A lookup is a dataflow of its own, which reads join to a spine** | The only one that removes the work on both sides |

## The design that we would build

- A `REPLICATED` or `CO_PARTITIONED` lookup becomes a hidden index, identified by the fingerprint of its plan and its distribution. It stores all value columns that its users need. `BuildPlan` starts it like any other dataflow if none is active, and retires it
  with its last user. `REFERENCED` lookups depend on their spine, and stay private.
- All dataflows already share one view layout, so the lookup's replica is on the spine's node, except during a move. A replica without its lookups must count as not caught up.
- A read takes the newest cut that the spine and its lookups have all published, and pins all of them. The common cut of a node nearly provides that today.
- A lookup with a flat join may skip cuts, and would make all its users skip them. It should stay private too.
- The audit compares joined rows, so a difference no longer names one dataflow to rebuild. The checksums of single tables do.
- Stored dataflows keep their layouts, so the upgrade needs no rebuild.

The work is mostly in the view module: `IndexTables` owns its lookups, their retention and their caches of encoded rows.
