# Backup and restore commands of another release exited 0 with bad results

## How it showed

An independent model tester of the operator's tools found that the previous release's `restore` left views with uncorrected functions in a
cluster of feature version 2, and that a backup of 0.3.0 by the new command could not be restored into 0.3.0.

## Cause

The old command stamps the cluster's version on plans that it has bound itself. The new one encoded the catalog again, in its own format.

## Fix

From feature version 2, the restore statement names the version that its command supports, and the node refuses it otherwise. A backup saves
the catalog's bytes as the node sent them.

## Test

`CatalogRestoreTest.commandOfAnOlderReleaseIsRefused`. The backup of 0.3.0 needs that release's programs, so only the tester's script covers
it.
