# Pacing that does not depend on lag or on the number of lanes

Three rules made a large or slow cluster slower. [The time table](time-table.md#each-change-by-itself) has the method.

## Lag lengthened the cut interval

While all views lagged, [the interval was an eighth of the lag](cut-interval.md), to save their CPU. That gain had never been measured. On 24 machines at the full load, cuts fell to 37 a second, and 37% of the writes waited 56 ms
for admission, because a session's next write needs a cut that covers its last. The rule is gone. A lagging stage already runs consecutive cuts in one slice and sends them in one message, and `WritePacer` bounds the backlog.

With projectors that lagged by up to 7 s, twelve machines now made 159 cuts a second, and 6 of 25,700 writes a second waited for admission. We did not run the old rule beside it, so what the extra cuts cost an overloaded projector is unknown.

## Slow commits lengthened it too

The controller kept at most two entries uncommitted. We found that on machines where two of three voters lost over half of their CPU time:

| Commit of a cut, ms | Cuts/s | From a shard's commit to the arrival of its cut, beyond that, ms |
| --- | --- | --- |
| 7 | 157 | 7 |
| 24 | 70 | 17 |
| 51 | 32 | 40 |

The limit is now 16. In the simulator, with a round trip of 30 ms, that gives over 250 cuts a second instead of 60. On machines with healthy voters it changed nothing; the slow case has not recurred on real ones.

## Spreading the load removed the pacing of rounds

A lane spaced its rounds by its own entries, so more lanes meant more rounds for the same load. It now uses the entries of the whole cluster, which it reads from the cuts.

| Twelve machines, 30,000 writes/s | Fsyncs/s | Peer frames/s | Node cores | Write p50, ms |
| --- | --- | --- | --- | --- |
| By the lane | 6,500 | 61,000 | 15.1 | 9 to 10 |
| By the cluster, in two sets of turns | 5,200; 5,500 | 50,000; 54,000 | 15.0; 14.8 | 9 to 15; 9 to 11 |

The gain is small here, because these lanes were already partly paced, and a write waits about half a millisecond longer for its round. We kept it for the sixth fewer fsyncs and messages, which should grow with the lanes.
