# A sequence that is reset during a backup

An independent model tester of backup, restore and import found that `setval` to a lower value during a backup made the restored sequence repeat restored ids. The sequences were read only after the rows.

Counters cannot be read at a cut. The backup now reads them just before the cut, just after it, and after the rows. It takes another cut if a counter went back between the first two reads, and saves the furthest
value.

That left one case: between the first two reads, a sequence both advances and is reset to a value that is not below the first. No comparison of values
reveals that. So the controller counts each `setval` that moves a sequence back, `lockstep.sequences` shows that count as `cluster_reset_count`, and the backup takes
another cut if it differs between the two reads. Without a reset a counter only advances, so the second read covers the cut.

One count per sequence was rejected: the backup knows sequences by name, and a renaming between the reads could hide a change. The count is an ordinary
`Counter` record, which earlier releases store and ignore, so it needs no feature version. Until every node is upgraded, only the comparison of values applies.

Cost: one more record in the log entry of such a `setval`. A backup waits for an interval of two reads without any reset, and fails with `40001` after 120 s.

Tests: `BackupRoundTripIT.sequenceThatIsResetDuringTheBackupContinuesAfterTheSavedRows`, and `sequenceThatAdvancesAndIsResetAroundTheCutContinuesAfterTheSavedRows`,
whose proxy runs the insert and the reset between the statements of the backup.
