# A repeated lookup column ended a node

An independent model tester of views ended three nodes of 1g with one page of 32 rows. It listed a lookup column 1,000 times, and one
lookup row had 8,000 bytes.

**Cause.** `LookupJoiner` encodes the lookup columns of a batch together if its stored rows are small, and ignored how often a column is
listed. `DataRowBatch` gives every key the space of the widest, which made 32 times 16 MB.

**Fix.** The test multiplies by `maxFieldCopies`, so such a page is encoded row by row, within the read's memory limit. The encoding's buffer is
also trimmed after use. Text can outgrow its stored form in one other way, a `numeric` with thousands of decimal places, so a batch whose
buffer would exceed 48 MiB fails with `53200`.

**Cost.** Pages that repeat a lookup column use the cache of encoded values less often.

**Test.** `BoundedWorkTest.repeatedLookupColumnDoesNotWidenEveryRow`.

With that fix the page got `53200`: a repeated read asked for 32 KiB of slack, also multiplied by the copies. That slack now costs at most 4 MiB, and the
page is returned (`BoundedWorkTest.requiredMemoryOfRepeatedColumnFollowsItsRow`).
