# The cost of a cut

## Problem

Every stage ran for every cut, and sent a frame on each of its streams, which were mostly empty. Their number grows with the
dataflows times the square of the partitions. 500 idle views cost over half a core per node, and 32 partitions tens of milliseconds per cut.

## Design

- A link carries *watermarks*. A stream that has been sent all its frames follows one, and needs no empty frames. Messages are
  numbered, because a watermark after a lost frame would be wrong; a gap resubscribes the streams of that node.
- All stages of one loop and exchange depth share a watermark, their lowest completed cut (`SharedWatermark`). One that is 10 ms
  behind, or whose step needs a third slice, gets its own, and returns after 16 timely steps.
- Consumers *park* the streams without frames, and wait for their few watermarks.
- After eight empty cuts a stage joins the `IdleGroup` of its inputs, and no longer runs. View replicas do likewise (`IdleReplicas`).

## Results

Three nodes with two loops each, one profile of 20 s for each figure.

| CPU per cut on all nodes, ms | Before | A watermark per stage or idle group | Final |
| --- | --- | --- | --- |
| 32 projector and view partitions at 350 writes/s: projectors and streams | 41, 58 | 27 | 2.1, 3.1 |
| Cuts per second in those runs | 49, 35 | 78 | 258, 222 |
| 500 idle views: projectors | 0.92 | 0.04 | 0.06, 0.04 |
| View replicas and streams | 2.57 | 1.99 | 0.38, 0.24 |
| Both, in cores per node (cuts per second) | 0.54 (468) | 0.41 (610) | 0.09 (658), 0.07 (792) |

The middle column was our first design. It needs no timer, since a stage never waits for another, and we expected an empty stream
to cost one comparison. But each stream still had a listener on its producer's watermark, so a cut touched tens of thousands
of cold objects. And a stage that became idle or busy moved all its streams, which woke all their consumers. Sharing by
depth makes the membership stable.

Its price is that the empty streams of a loop wait for its slowest stage of that depth, for up to 20 ms. A view replica still takes ten steps a
second, and publishing a cut is still one store for each idle replica.
