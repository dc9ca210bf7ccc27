# Parent keys on every shard lane

## Problem

A foreign key to another shard was checked in a cache of the leader's lane, with a request on a miss. With 150,000 products it never missed. With 2 million, 8,600 of 30,000 writes a second
asked another shard. Each such write takes a further round trip, to a random machine, so the slowest machine sets the write latency of all shards.

## Options

| Option | Why not |
| --- | --- |
| A Bloom filter | A false positive commits an orphan |
| Stream the parent's changes to every shard node | It costs every node work for each parent write, whether or not the node needs it, and needs retention and recovery of its own |
| Scan the parent at a cut | Once parents can be deleted, a cut may still show a row whose fence has ended. An answer of the leader cannot |
| One request per node instead of per shard | It saves messages, but not the wait |

## Design

`CoveredKeySet` is exact. Keys that differ only in their last byte share a bitmap, so 30 million dense ids take about 8 MB for each referencing table. Other keys cost what they did.

`ParentKeyLoader` asks a shard's leader for its next 2,048 keys (`ListKeys`) after every eighth miss on that shard, and adds them once a cut covers the answer. So a table that is rarely referenced is never
loaded, and the work is proportional to the requests that it replaces. The request follows the rules of `FindRows`: the leader first adopts the asker's catalog version, and settles older prepared
transactions. Loading stops when the set begins to evict.

## Result

Twelve machines of four cores and 2 million products, alternating every 10 s ([method](time-table.md#each-change-by-itself)). The bulk load had already filled the sets.

| | Checks that ask a shard, per second | Write p50 of each turn, ms | Its p99 | Peer frames/s | Node cores |
| --- | --- | --- | --- | --- | --- |
| Cache of checked keys | 8,618 | 16, 17, 14, 13 | 502, 150, 48, 62 | 61,000 | 15.7 |
| Loaded set | 0 | 11, 11, 15, 9 | 37, 34, 77, 24 | 50,000 | 15.0 |

With 30 million products on 64 machines, the first four minutes of a bulk load ran at a third of its later rate, because every batch asked all shards. Each lane needed 15,000 pages and had four in flight, at about 60 ms each.
It may now have 64. With 32, after a restart of the same cluster, that phase took about a minute.

## Deleted parents

[Global constraints](global-constraints.md) describes how a deletion removes its keys from these sets. It follows the design that stood here, except that a fence waits for the open children
instead of failing them at their commit.
