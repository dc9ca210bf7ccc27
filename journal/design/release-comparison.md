# Release 0.4.0 against d454a023, PostgreSQL and Valkey

[The manual](../../docs/performance.md#capacity) has the method and the results for commit bbc02a84. This entry has the choices behind that method, the rates that failed, and what stands in the way of the targets.

## Method

Nine runs in turn, each with a load and a hold of five minutes, take over 80 minutes, and we had 45. So the three systems ran at the same time, which also gives them the same disturbances. The price is a shared disk, cache and memory bus:
three small clusters side by side [saturated at 268,000 to 278,000 reads/s](inlining.md#options), where an earlier build alone had [reached 370,000](time-table.md#three-nodes-on-one-machine-at-803162ea).

The search for a capacity now abandons a rate once its windows so far exceed a limit, so a failure costs 13 s instead of five minutes. **That was a mistake on a host with bursts of stolen time.** The search only descends, and in the second run a burst of about
100 s took it down seven steps. The result then says how long the burst lasted, and not what the server can hold. It needs a way back up, or a repeated step when the host has withheld time. The rule is also stricter than the limits: it cost PostgreSQL two steps in the first run, at a p99 of 10.0 and 10.1 ms.
Had the higher of those held, the ratio would be 7.7 instead of 9.7.

## The rates that failed

Thousands of reads per second, with the seconds until the failure where that was over 20.

| Run | Stolen CPU time, s | This release | d454a023 | PostgreSQL |
| --- | --- | --- | --- | --- |
| 1 | 76 | 262, 243, 221, 199, 177 (40); **155 held** | 242, 224, 204; **183 held** | 23.7, 22.0, 20.0 (140), 18.0; **16.0 held** |
| 2 | 1,947 | 235, 217, 198, 178, 158, 138, 119, 99, 74; **49 held** | 243, 225, 205, 184, 164, 144, 123, 102; **77 held** | 20.9, 19.3 (130), 17.6, 15.9, 14.1, 12.3, 10.5; **8.8 held** |
| 3 | 1,726 | 181, 168 (70), 153, 138, 122, 107 (120), 92, 76 (140); out of time | 182, 169, 153, 138, 123 (80), 107, 92 (150); out of time | 18.1, 16.8, 15.2, 13.7, 12.1, 10.7; **9.1 held** |

## What stands in the way

- **CPU time.** 15 times PostgreSQL's 16,000 is 240,000 reads/s, or 86% of saturation, and [the limits need an eighth of the cores idle](three-node-capacity.md#why-a-rate-that-passes-for-15-s-fails-over-80). [The profile](inlining.md#problem) has no stage above 22%.
- **The tail at two thirds of saturation.** In the first run this release failed at 177,000 reads/s with a page p99 of 15 ms, while d454a023 held 183,000 with 6.5 ms. We have no profile of those seconds. The new background work, which is compression and checksums, is a guess. One run cannot tell it from chance.
- **Stock `pgbench`** spends over a quarter of the nodes' time in socket calls. It was 18% slower than on d454a023, in one pair of measurements that did not run in the same seconds. We did not find out why.

Not run: the twelve noisy local nodes, 30 million products against 75,000, and three paired runs of the other workloads.

## Release 0.3.0, for comparison

These figures stood in the manual. They are from commits 0911601 and dd8a362, with each system alone on the machine and steps of 20 s, so they do not compare with a hold of five minutes.

| | Lockstep | Peer |
| --- | --- | --- |
| Reads/s within the limits | 150,325; 202,987; 156,206 | PostgreSQL: 29,610; 26,076; 22,425 |
| Reads/s saturated | 186,648; 229,000; 242,385 | 32,676; 32,394; 27,897 |
| Stock `pgbench`, transactions/s | 118,000 to 136,000 | 28,000 to 31,600 |
| Unpipelined order histories per second and core | 23,300 to 26,100 | Valkey: 63,400 to 64,500 |
| Saturated reads/s at 4; 100 reads per write, on a busy machine | 98,600 to 104,200; 380,000 to 484,000 | |
| Orders loaded per second on 24 cores | 227,000 to 275,000 | |
