# Two leads that showed no bug

Both came from independent model testers.

**A view differed from its query once.** A fuzzer of migration scripts compared a join view with its query after a `per_key` pipeline of 4,200 rows per table.
It represented a failed read by its SQLSTATE, and printed only that the two results differed. The same run later ended on `53000` from a plain read, so
an error is a possible explanation, but the log cannot show it. The same script, with its two change feeds, then ran 480 times on three real nodes of 1g
without a difference or an error.

**A restarted node refused SQL for a minute.** This repeats: after missing 40 writes of 16 MB under three views, a node of 1g on a busy machine opened its
SQL port after 65 s, and was up after 95 s. It is the [intended deferral](../../design/node-return.md), which lasts at most 60 s, and only while another gateway is up.
