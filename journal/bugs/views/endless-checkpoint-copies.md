# A view replica copied the same checkpoint without end

**Found by** one of 1,200 fresh seeds of the transaction and constraint simulations.

**Symptom.** After the only projector had restarted with a corrupt file, a restarted node copied a sibling's checkpoint five times a second, found that the frames after it were
not retained, and never caught up.

**Cause.** The sibling serves a checkpoint that is newer than the cut that it reports, and trusts the projectors to retain the frames after that cut. Each transfer also keeps the report from
advancing. Why the projector lacked those frames was not traced; its restart is the likely reason.

**Fix.** Every eighth transfer of one checkpoint starts a newer one.

**Test.** `ViewRecoveryTest.copiesANewerCheckpointIfTheProjectorLostTheFramesAfterTheLastOne`.
