# A schema change returned before it was in effect

Found by an independent model tester of the core.

## Symptom

1. The controller lost its majority during the `COMMIT` of a block with a row and `DROP USER`. The `COMMIT` succeeded with a warning, and the
   user could still log in.
2. `DROP USER IF EXISTS` failed with `08007` in a partition. Its retry succeeded at once, and the user could still log in on a cut-off node.
   The same held for relations. A cut-off node also skipped `DROP ... IF EXISTS` for an object that it had not learned of.

## Cause

1. Changes of users take effect with the confirmation. `SchemaTransaction.finishCommit` left a failed confirmation to the background. That is right
   for relations, which stay locked, but no lock covers users.
2. A skipped statement never reached the controller, which alone knows whether all nodes have a change.

## Fix

1. Such a `COMMIT` fails with `08007`, and says that the transaction has committed.
2. A skipped statement sends an empty change, which waits like any other, and is then bound again. The controller records it without a new catalog
   version. Remembering the last version that was in effect would save the call, but would miss the outdated node.

`ServingLeaseSimulationTest` has the cases.

## Cost

From feature version 2, a skipped statement takes a round trip to the controller and a cut. Like other DDL, it fails with `08007` while the controller
has no majority.
