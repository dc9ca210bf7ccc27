# Thousands of idle cursors stalled every view

An independent model tester of the views opened 6,000 cursors at different cuts beside 200 views. Sessions then timed out reading their own writes.

Every replica calls `Retention.advanceTo` ten times a second, and that searched the pinned cuts linearly for each pin. It now merges the two
sorted arrays, and keeps its array if the pins have not changed. `intersects` uses a binary search. The fix has no cost. `IdleCursorsIT` shows it.
