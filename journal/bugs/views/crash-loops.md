# Views that end the process

## Problem

A projector that ran out of heap on one row did so again at every start, on both of its nodes, so no shard had a majority. Limits
remove the known causes ([large-values.md](../../design/large-values.md)), but not the next one. A process that the JVM or the kernel ends
cannot record why.

## Options

Only the last was built.

| Option | Assessment |
| --- | --- |
| Catch `OutOfMemoryError` | It strikes any thread, including the log's |
| Record the stage that is running | A write per slice, and the stage that fails to allocate need not be the one that holds the memory |
| Suspend all views after several failed starts | Saves the shards, but one view keeps all others down |
| A process per role | Real isolation, but a second JVM does not fit in a node of 1g |
| After three failed starts, admit indexes one at a time and record those that have not caught up | Two small writes per start, and a node that is merely killed again and again first loses only time |

## Result

Three nodes with heaps cut to 96 MiB, and a view that computes values of 10 MB: the projector nodes crashed five or six times in
38 s, then quarantined that view and served the tables and the other view. Retries crashed them at 50, 75 and 162 s. Each retry
still takes both nodes down for a restart, which is why the backoff quadruples.

The crash at 162 s was a mistake of the first design: the script had by then tried to correct the rows, but a released replica replays
its log from the start cut, fatal rows included. A dataflow that has failed everywhere now stays quarantined, and only its rebuild runs.

A crash more than 3 s after all replicas have caught up is not counted, because it looks like a kill.

## Many isolated indexes

Seed 863502 of `TransferSimulationTest` at 7fa775b2 killed the nodes so often that one of them had six indexes with three crashes each. After their
quarantine of 20 s, each delayed the next for the whole 30 s, although none of them ran. Their old dataflows stayed quarantined, and their rebuilds
were in a backoff of up to 64 s, which every attempt against a still quarantined index doubled. The last index would have been admitted after 170 s.

Admitting all indexes that run nothing would not work: their rebuilds could then start together, and a crash would never tell them apart. So an index
now gets its turn only when it has a dataflow to run, and keeps it only while that runs. After the quarantine, a new dataflow waits for that turn
instead of failing. The backoff that a build has reached during the quarantine remains, and can be as long as the quarantine itself.

## Exploding joins

A correction waits behind the cut that exploded. A limit on fan-out would refuse legitimate repricings, so a rebuild races the cut
after 20 s instead. A self-join of 100,000 equal rows (10 billion pairs) was right again 44 s after the test began.
