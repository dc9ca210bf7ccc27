# The first use of the links between shard nodes

## Problem

A `COPY` of 270,000 products took 109 s on 96 cold shard nodes. Each batch references sellers on all shards, so its leader
dials almost every shard node, and each of those dials back.

## Cause

We expected connect timeouts or backoff. It was the batch window, which shrinks by one for each reply that takes over 400 ms. The
first batch of every leader was that slow, so the window stayed at one, and 64 leaders opened their links one after another. All
connections of the load visit the shards in the same order, so they did not help each other. 109 s is 1.7 s per shard.

## Changes

`ColdLinkSimulationTest` has 48 nodes and 32 shards, and delays the first message of each direction of a link by 0.8 s.

| Change | Virtual time of the load |
| --- | --- |
| None | 41.7 s |
| The window keeps one batch per disjoint replica set, by itself | 2.4 s |
| Shard nodes connect to each other over their first 10 s (`KeepaliveSender`), by itself | 0.012 s |
| Both | 0.012 s |

The window's minimum remains useful for the links from a new gateway. On three nodes it is still one.

Handshakes also ran on the event loops. Their signatures and key agreement now run on a pool of half as many threads, and the
dialer no longer generates a P-256 key that is never used. These were measured only together with the changes above, on 18
processes with TLS that shared five cores:

| Insertion of 20,000 products, three alternating runs | Before | After |
| --- | --- | --- |
| The first | 9.4, 10.7, 10.7 s | 4.3, 3.8, 4.1 s |
| The second | 1.9, 1.7, 1.4 s | 1.0, 1.2, 1.5 s |

TCP keepalives now start after 20 s instead of 30 s, because the test network delays packets to a peer that was idle for 30 s. That
was not measured.

The connect timeout stays at 1.5 s. It discards no TLS work, and a longer one would delay the recovery from a partition.
