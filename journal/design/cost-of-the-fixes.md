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

The same comparison after the last fixes, on another such machine, again had no error, no violation and only equal views:

| | 5b6fa0c0 | ee7909ab |
| --- | --- | --- |
| Reads/s | 328,048; 305,147; 369,364 | 338,956; 328,583; 201,714 |
| Writes/s | 24,369; 22,659; 27,419 | 25,163; 24,400; 15,002 |
| History p99, ms | 9.2; 13.3; 8.2 | 9.2; 9.4; 16.1 |
| Write p99, ms | 27; 44; 28 | 31; 31; 49 |
| Load, s | 129; 106; 94 | 97; 98; 124 |

The median throughputs are equal. In the slow last run, the virtual machine waited 29 s for its host's CPUs, and in each other run under 0.3 s.
