# Values that import misread

An independent model tester of backup, restore and import found these silent misreads:

| In the file | Stored | Cause | Now |
| --- | --- | --- | --- |
| German `1.299` for `numeric(10,2)` | 1.30 | Only integer columns and semicolons raised doubt | Refused, unless the column's own values show a decimal point or the file shows a decimal comma |
| `31.01.2024-10:30` | Midnight | The time was read as an offset | 10:30 |
| `GMT+1` | Two hours late | The sign of POSIX | East of Greenwich |
| `0:01:02,345` | 00:06:47 | The comma separated two terms | A fraction |
| `{01/02/2024}` with `--date-order dmy` | Month first | Arrays were not normalized | Day first |

The parsers of SQL follow PostgreSQL and are unchanged; import rewrites these spellings first (`TimeSpellings`, `RegionalFormat`). The same mistake affected `1.500 days`, `20240131-1030`, `CET+1`, and `1.299` for a column without
a scale in a tab-separated file. The cost is that some files which were read correctly by chance now need an option, and two more pattern matches per timestamp.

Tests: `CsvReadingTest.refusesThreeDecimalsThatMayBeThousands`, `readsTimesAsTheirAuthorsMeanThem` and `refusesAnAmbiguousOffset`.
