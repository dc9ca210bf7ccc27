# The baseline

Later versions are measured against commit **d7e78aa**, the first in which the demo, the benchmark and the comparison of
all six Nestmarket views with PostgreSQL after a restart ran on separate processes.

## First figures

One run of `bench/compare.sh` at the standard size (13 million orders), with a build a few commits before the baseline.
Servers had 6 cores of a 32-core virtual AMD EPYC, and clients 24 others. PostgreSQL was 18.6.

| | Lockstep | PostgreSQL | Ratio |
| --- | ---: | ---: | ---: |
| Reads/s, saturated | 95,926 | 25,339 | 3.8 |
| Reads/s within the limits, for 15 s | 38,596 | 20,419 | 1.9 |
| Orders loaded per second | 99,245 | 249,714, then 60 s for indexes and summaries | |

The gap between the first two rows showed that the tail, not the CPU, set the capacity: at 77,000 reads/s the write p99
was 1.2 s. [tail-latency.md](tail-latency.md) continues from there.

## What the benchmark got wrong at first

- **The load figure above flatters Lockstep.** The loader returned when the shards had the rows, while the views were more
  than a minute behind. A run that started at once saw customers without orders, which was a consistent but old cut. The
  loader now waits for every node's views, and the gateway paces bulk writes on view lag.
- **A false violation.** The visibility probe polls without a token, so a new product may be absent. The checker counted
  that as a page with no rows.
- **Three seconds of warm-up measured the client's JIT compiler.** The first two windows of each run were the worst.
