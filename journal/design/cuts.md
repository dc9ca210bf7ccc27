# Cuts: how views agree on a point in 64 logs

## Problem

A view joins rows from all shards. Applying each shard's changes as they arrive shows states that never existed. Three
separate properties are needed:

1. **Prefix.** A view equals its query over whole-transaction prefixes of the shard logs.
2. **Agreement.** All partitions and indexes that serve one read use the same prefixes.
3. **Closure.** Prefixes that hold an order also hold its product.

Sampling the head of every log gives only the first: sample the product's shard, let the product and then the order
commit, sample the order's shard, and the vector holds an orphan.

## Options

The comparison comes from reading other systems' documentation before any code existed. The figures in this table are
their publishers'; we ran none of them.

| Design | Used by | If one shard stalls | Why not |
| --- | --- | --- | --- |
| Shards stamp entries with time; readers use the lowest closed timestamp | CockroachDB (closes 3 s behind), YugabyteDB, TiCDC | Every view stops | Of 64 independent shards, at least one is in its worst 1% for 47% of the time. The promise not to write below a timestamp must outlive its leader, a recurring source of bugs |
| No shared point; each reader brings a minimum | FlightTracker, Occult | Only dependent readers wait | No agreement, so joins and aggregates tear. Full vectors on 2 million reads/s are about 1 GB/s |
| Apply on arrival | Kafka Streams, Noria, Cassandra views | Others continue | Only converges |
| **One log of position vectors** | Materialize and RisingWave (one tick a second), Scalog | Its position repeats; others continue | Chosen. It costs a coordinator and one interval of delay |

## Decision

The controller commits numbered vectors, cuts, in its own Raft log, so a number has one meaning and no clock affects
safety. Closure comes from admission: a write commits only after a cut covers what it depends on in other shards.

- **One log for cuts and metadata.** A swap of view generations, its catalog version and its cut are one entry, so no
  reader can see one without the others.
- **The log holds results, not commands.** Only the leader plans placements and builds; followers apply differences. The
  planner can therefore change between releases without replicas diverging.
- **Cuts follow events.** An idle cluster commits nothing (`CutChainTest`). The interval is in [cut-interval.md](cut-interval.md).
- **Differences, in blocks.** A cut takes about 2 bytes per shard that advanced, against 1 KiB for 64 terms and indexes.
  A build of an hour needs every cut since its start, so the chain is stored in immutable blocks of 1,024 cuts, each
  written once. Rewriting the chain at each 5-second checkpoint was rejected by arithmetic: up to 64 MiB each time.

## Costs

- While the controller has no leader, views do not advance and a session's second write waits. Reads continue.
- A silent shard is indistinguishable from an idle one in a cut. `read_consistency = 'latest'` therefore has each shard
  leader confirm its position with a quorum, and fails if one cannot.
- A forced recovery from a minority breaks "indexes only grow". The controller then restarts the chain under numbers that
  were never used and rebuilds every view (`HistoryRestart`).
