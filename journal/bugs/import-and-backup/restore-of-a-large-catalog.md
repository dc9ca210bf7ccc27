# A backup with a large catalog of 0.3.0 did not restore

## How it showed

An independent model tester of the operator's tools created 180 tables of 401 columns under 0.3.0 on nodes of 1g. Their backup, from before or
after the upgrade, failed to restore on such nodes: `the definitions of all relations would take 4381906 bytes, but the limit is 4194304`.

## Cause

Release 0.3.0 had no such limit, and `CatalogLimits` applied it to a restore as to new definitions.

## Fix

A restore or an upgrade may use 1/128 of the memory above 512 MiB in addition, so 8 MiB on nodes of 1g.

The first attempt tripled the limit. On three nodes of 1g, it restored 1,500 tables of 401 short column names, and 1,190 with a view, with live
heaps of up to 160 MB. On nodes of 512m, 650 such tables and a view ended a node with `OutOfMemoryError`. So those nodes get no allowance, and
that of larger ones stays below what was measured.

Larger catalogs are still refused. A restore sends the whole catalog in one statement for each stage; sending parts was not tried.

## Test

`BackupRoundTripIT.restoresACatalogAboveTheLimitForNewDefinitions`. `restoresACatalogAboveTwiceTheLimitForNewDefinitions` is expected to fail.
