# Stored definitions across releases

The catalog stores bound expressions. When 0.3.0 corrected `concat` of a `char(n)` column, an older view kept its plan: 334 of 500 rows
differed from its query, while `verify` and `REFRESH` used the same plan and agreed with it.

| Option | Verdict |
| --- | --- |
| Keep each old behaviour as a function revision | 0.3.0 did so for regular expressions. The view still differs from its text, and the code only grows |
| Rebuild online, and swap | The old generation serves wrong rows meanwhile, and needs the old functions |
| Rebuild every view at each upgrade | Simple, but all views are unavailable for the whole rebuild |
| **Bind again before any role starts, and drop only the dataflows that change** | A dataflow survives if its plan is equal and calls no changed function. A start that bound 5,000 tables and 500 views again took 7 s |

A node starts its roles only with metadata that contains its own process, which a leader commits after the upgrade. So no node sees the
old catalog. Pending schema changes are completed instead of cancelled, because one may be the undo of an unchecked constraint.

## Recovering what the text meant

- A scan of a table holds the table as it was, which restores renamed names and `*`.
- We assumed the same of a scan of a view, but it lists only the used columns; the fixture of an upgraded directory showed that.
  `ViewRebinder` hides trailing columns until it [reproduces the stored plan](../bugs/upgrades/rebound-view-positions.md).
- The session's time zone was never stored. `TimeZoneSearch` finds one that reproduces the stored literals.
- Checks and defaults had no text. `concat(c)` and `concat(c::text)` were stored alike, so the old ones keep their casts, which is
  also what `\d` shows. New ones store their text and the names that it used.
