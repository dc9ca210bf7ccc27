# A sequence that is reset during a backup

An independent model tester of backup, restore and import found that `setval` to a lower value during a backup made the restored sequence repeat restored ids. The sequences were read only after the rows.

Counters cannot be read at a cut. The backup now reads them just before the cut, just after it, and after the rows. It takes another cut if a counter went back between the first two reads, and saves the furthest
value. One case remains: between the first two reads, a sequence both advances and is reset to a value that is not below the first.

Test: `BackupRoundTripIT.sequenceThatIsResetDuringTheBackupContinuesAfterTheSavedRows`.
