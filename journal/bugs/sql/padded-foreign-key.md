# A child with trailing spaces missed its char(n) parent

Found by an independent model tester of transactions. The `varchar` value `'kg '` got `23503` against the `char(3)` parent `'kg '`,
although the two compare as equal. `ADD FOREIGN KEY` refused such rows too.

## Cause

`char(n)` is stored without trailing spaces, and the parent's key was built from the child's bytes.

## Fix

The shard and the check of a new constraint trim the columns for which `ForeignKey.ignoresTrailingSpaces`. The search for a deleted
parent's children ends its key prefix before the first such column. The shard key of a child under its parent's value is not trimmed:
the row would be stored under another value than its parent, perhaps on another shard.

## Cost

Deleting such a parent scans more children. Padded children are accepted only from feature version 2. The first fix had no such gate, and an
independent model tester showed that a leader of the previous release then deleted their parents during a rolling upgrade.

## Test

The three `char(n) parent` rows of `sql-differences.csv`, and `ReleasedDataIT` for the gate. The script of the mixed cluster now stops in its
set-up, where the child is refused.
