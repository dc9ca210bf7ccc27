# A replica offered an unreadable checkpoint forever

**Found by** a review of `CheckpointServer`, and reproduced by `ViewRecoveryTest.reportsACheckpointThatASiblingCannotCopy`.

**Symptom.** A replica that needed a copy asked its only sibling again and again. That sibling had a damaged block on disk and reported no
failure, so the controller started no rebuild.

**Cause.** The server logged the failed read and refused the request, without telling the owner of the checkpoint.

**Fix.** It now does. A view replica treats that like any other unreadable state, and a projector replaces its store if the error is a
corruption. Only the view's side has a test.

**Cost.** If that replica was the last, reads fail until the rebuild ends, although its memory may still have been right.
