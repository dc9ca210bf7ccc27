# Rare statements silently differed from PostgreSQL

Independent model testers of SQL and of the libraries found these by comparison with PostgreSQL. Each has a row in `sql-differences.csv`,
which failed before its fix; `edge-cases.sql` compares neighbouring cases with a real PostgreSQL.

| Statement | Cause | Fix | Feature version |
| --- | --- | --- | --- |
| `jsonb_agg(DISTINCT x)` | It compared and sorted the JSON texts | `to_jsonb(array_agg(DISTINCT x))` | |
| `nextval` with `OFFSET` | The projection moved above the limit | It stays if it has a side effect | |
| Two equal volatile items, one a sort key | The second was postponed | It reads the key, as in PostgreSQL | |
| A scalar subquery in an untaken branch of a keyed read | The shard computes all scans of the request | The gateway computes an output that can fail | |
| A failing filter in such a subquery | The same | After the error, a second keyed read leaves the fallible steps to the gateway | |
| A subquery or `nextval` in an untaken branch of `UPDATE` or `DELETE` of one row | The gateway computed it before the shard read the row | The gateway locks and reads the row, and evaluates the whole `CASE` or `COALESCE` | 2 |
| `'294277-01-01 00:30+01'` | The range check preceded the offset | It checks the instant | |
| `current_setting` or `clock_timestamp` before a function that waits | The statement starts again after the wait, and replayed only the calls with side effects | `SessionReads` replays these reads too, and the time zone | |
| `pg_matviews.definition` after a rename | It showed the stored text | `ViewText` binds the text to find the relation names | |
| `USING` of numerics | It always showed the left column | An inner join shows the one that needs no conversion | 2 |
| `ORDER BY x COLLATE "C"` | The parser dropped the clause, so `x` named an output | It prefers the input column | 2 |
| A set operation without columns | Grouping without keys gives one row | It groups by a constant | 2 |
| A check of a widened integer | It kept its operators | It is bound again. With a shift or `to_hex`, `ALTER TABLE` checks the stored rows, and an upgrade keeps the width | 2 |
| `greatest` of `char(n)`, a lone `FM`, `[[.a.]]`, casts to `name` | Missing rules | Function revisions and further casts | 2 |

The upgrade rebuilds the views that call `to_char`, or `greatest` or `least` of `char(n)`.

A write with such a branch costs a read before it, and gets `40001` after a concurrent update where it cannot lock first. The first attempt
for the keyed read fell back to scans at a cut, which a writable `SERIALIZABLE` block refuses. Always filtering on the gateway would have
transferred every row under the key.

## Not fixed

- Some writes evaluate `nextval` and subqueries in [untaken branches](untaken-branches.md).
- A cascade may remove the child of a `NO ACTION` key. PostgreSQL's error depends on the order of its triggers, and no orphan remains here.
