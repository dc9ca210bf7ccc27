# What the correctness fixes cost the main job

Alternating runs at the standard size, each on new data: three nodes of 24g pinned to six cores of an otherwise idle 32-core virtual AMD EPYC. Each commit
used its own client, with eight threads and 768 write connections. Each run was saturated for 30 s and then measured for 20 s. All six had no error and no
violation, and `verify` found every view equal after each.

```sh
lockstep cluster start --data-dir DIR --node-memory 24g --pin-cpus 0,1,2,3,4,5
lockstep bench load
lockstep bench run --customers 200000 --write-connections 768 --warmup 30 --duration 20
```

| | 5b6fa0c0 | 106b471f |
| --- | --- | --- |
| Reads/s | 286,365; 315,163; 297,343 | 273,251; 283,518; 303,019 |
| Writes/s | 21,274; 23,397; 22,088 | 20,286; 21,051; 22,504 |
| History p99, ms | 13.6; 9.8; 11.8 | 14.1; 10.5; 10.7 |
| Write p99, ms | 49; 31; 47 | 45; 34; 39 |
| Load, s | 130; 104; 104 | 115; 108; 109 |
| `verify`, s | 59; 54; 51 | 57; 57; 52 |

The median throughput is 5% lower, and the ranges overlap. Nothing was tuned.
