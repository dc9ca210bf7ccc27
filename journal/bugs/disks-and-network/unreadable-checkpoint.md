# A replica offered an unreadable checkpoint forever

**Found by** a review of `CheckpointServer`, and reproduced by `ViewRecoveryTest.reportsACheckpointThatASiblingCannotCopy`.

**Symptom.** A replica that needed a copy asked its only sibling again and again. That sibling had a damaged block on disk and reported no
failure, so the controller started no rebuild.

**Cause.** The server logged the failed read and refused the request, without telling the owner of the checkpoint.

**Fix.** It now does. A view replica treats that like any other unreadable state, and a projector replaces its store if the error is a
corruption. Only the view's side has a test.

**Cost.** If that replica was the last, reads fail until the rebuild ends, although its memory may still have been right.

## One transient error discarded the last replica

**Found by** an independent model tester of views, as a lead, and reproduced in the simulator by
`ViewRecoveryTest.keepsTheLastReplicaAfterATransientReadErrorInACopy`. The fix above acted on the first failed read, and a copy is often made
just when its source is the last replica.

**Fix.** The server leaves a failed request unanswered, so the sibling repeats it after 2 s and keeps the pages that it has. Only the third failure in a
row is reported. **Cost.** Real damage is reported 4 s later, also for a projector's store.
