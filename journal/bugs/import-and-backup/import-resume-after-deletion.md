# Resuming an import whose rows were deleted

An independent model tester of backup, restore and import found a resumed import that exited 0 with 1,000 of 17,384 rows. The operator had deleted the rows of the first run. The check looked up
only the first row of each finished chunk, by the key columns that the file had, and an earlier order of the same customer satisfied it.

Comparing more columns of the first row would still miss the deletion of any other row. `ResumeCheck` counts the hashes of all finished rows, and subtracts those of one scan of the table, before anything is written. A row
is identified by its key, or by all of the file's columns if the table generates a part of the key.

A resumed import now costs a scan of the table and a hash entry per finished row. Without the whole key in the file, a changed row also stops it.

Test: `ImportIT.resumesWithGeneratedKeysOnlyIfEveryFinishedRowExists`.
