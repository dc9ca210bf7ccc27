# An upgrade with a full stop

## Problem

Two consecutive releases could run in one cluster, so every change kept its old behaviour behind a feature gate. At d454a023 there were 18 gates, tested at 38
sites, and 64 files mentioned the feature version. Atomic commit, the stable cut and the health model change nearly every protocol, and each would have existed twice.

## Options

| Option | For | Against |
| --- | --- | --- |
| Keep rolling upgrades | No outage | `per_key` and its early commits could not be deleted, and a shard would need both kinds of log for a release |
| Raise the oldest version to 2, and keep the number | A version 2 cluster needs no work at its first start | Nothing marks a directory that has the new log entries. d454a023 takes any entry that is not a transaction for a catalog version, so a rollback would misread it |
| **A new version 3, which is the only one that runs** | One path for every earlier version, which 0.3.0 already used. Any later correction of the binder reaches stored views without a gate | Every first start binds all definitions again. Views that version 2 corrects are unreadable while they are rebuilt |

Three things keep releases apart: the peer protocol has only version 6, so no message crosses; a data directory gets format 2 when it is opened, which
earlier releases refuse; and `backup` and `restore` need a cluster of their own version.

## What was deleted, and what stays

Deleted: the old side of every gate, the online raise of the version (`FeatureUpgrades`), the commands of tentative changes, the lease exemption, the handshake without
an introduction, and the text fallback of backup and restore. A later release that wants to roll needs the raise only in its own code, so this one keeps just the version
ranges, their negotiation and the skipping of unknown messages.

Stored data needs the rest: `Version1Migration`, `LegacyBlockConverter`, the rebinders, the function revisions and the compiler versions of running dataflows.
`CatalogUpgrade` now reverts a stored tentative change itself, because no gateway of the stopped cluster can confirm it.

The lease flags of a node became one `LeaseState`, and the stored flags are dropped, since they describe processes that have stopped. `isStopped` stays a field of its
own: it also records that an operator declared a node lost, and without it a cluster that lost a majority of its shard nodes could never expire a lease.

## Costs

- The binder can no longer reproduce a plan of version 1. It used that to find how many columns `*` stood for in a view over a view that has since grown. If version 2
  changed such a view's plan, the choice now falls to the comparison of scanned columns and functions that 0.3.0's views already use, and an ambiguous view becomes invalid instead of being guessed.
- The tests that bound definitions under version 1 now read catalogs that d454a023 encoded under that version.
- A forced recovery no longer keeps a constraint that was added while an upgrade was rolled back. It removes and logs it, like any constraint that the survivors may not have checked.
- A node marks its directory before it learns that its peers run an earlier release. After such a start, the way forward is to finish the upgrade.
