# An overload of forwarded reads

## Problem

With two view partitions and a client that does not route, a third of the [fault test's](fault-testing.md#the-run-of-a065aa4) load
timed out, and almost none got `53000`.

- A connection that waited for another node continued outside the [dispatch queue](overload.md), so nothing measured its delay.
- Read-ahead discarded its results after 200 ms. Once a round trip took that long, it fetched up to 32 pages for each that it used.

## Refusing the excess

Two one-core nodes with one partition each, on a busy machine; a closed loop got 25,000 to 34,000 reads per second. For 15 s the client
offered 150,000, at 100 reads per write, on 1,200 connections of depth 80.

| Design | Runs | Reads of the step that were answered, per second | Timeouts | Worst page p99 of 5 s |
| --- | --- | --- | --- | --- |
| Before | 3 | 14,000, 16,000, 18,000 | 2.0 million | 26 to 29 s |
| **Refuse within the call, at 1,024 running reads and 50 ms of average latency; keep slow read-ahead** | 3, alternating with the above | 46,000, 39,000, 53,000 | 0 | 3.2 to 3.7 s |
| The same, and a resumed pipeline waits for a new turn in the dispatch queue | 1 | 6,000 | 171 | 19 s |

The last design served all writes, where the chosen one refuses half of them or more. But it refused nearly every read, local ones
included, so it was not committed. Our first attempt refused from a timer. Each refusal then took a loop iteration, as long as an
answer, and over a million reads still timed out.

Accepted reads remain slow in such a step, probably because the local reads of a resumed pipeline are not limited. One read of a whole
history failed with `72000` in one run. A client with few reads in flight is still never refused; its excess waits in the client.

## The cost of a read

CPU time of the two event loops at 20,000 operations per second, collected for 5 ms, in three alternating runs. Each row includes the
previous one.

| Change | Microseconds per operation |
| --- | --- |
| None | 41, 46, 44 |
| A pipeline resumes after the rest of the peer's frame, so that its pages share a socket write | 42, 41, 45: within the noise |
| Read-ahead reads a local partition directly, not by a message to itself; a ready page skips the pager | 37, 36, 38 |

At this rate a pipeline holds few reads. In one saturated profile of each, on four nodes, both changes together took the writes
to client sockets from 9.3% to 6.1% of all CPU. The rest of that profile is flat.
