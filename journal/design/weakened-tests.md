# Tests that had been weakened

An independent model review of the history listed tests that had lost strictness. These are as strict again, except where the table says otherwise.

| Test | What had changed | Now | Result |
| --- | --- | --- | --- |
| `RandomStatementsIT` | Its minimums of coverage were lowered | The earlier minimums | Passes |
| `LargeValueIT` | Two cases ran their rebuild, backup and restarts only at full size, and it retried `40001` without a fault | All cases run them, and `40001` fails | Passes |
| `MixedLargeLoadIT` | It required no success | It requires [a minimum](memory-reserve.md) | Passes |
| `FeatureSimulationTest` | Its nodes had 2 to 40 times more memory | A second run of 30 seeds has the earlier memory. Unlike the original, it may get `53200` | 298 of 300 seeds passed; see the next row |
| Both random simulations | Any statement could get `72000` after a fault | Only cursors, scans and feeds may, as the manual says | Those two seeds got it on a portal over a view, after faults |
| `IndexWorkload` | It allowed `42P07` from `IF NOT EXISTS` | It does not | Passes |
| Comparison of expressions | Four inputs that differed from PostgreSQL were removed | Two are in `sql-differences.csv` | They pass. The other two are documented differences in what is refused |
| The audit's damaged block | The block stayed unmodified | It is modified again | Passes since the audit checks changed blocks |

The shortened repeat of the fault run on separate machines has not been repeated in full.
