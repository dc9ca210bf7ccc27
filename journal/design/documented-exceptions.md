# Which documented exceptions are bugs

A model compared the 41 exceptions in the manual of feature version 1 with the current manual, known issues and tests. An exception is a bug if it loses data,
answers wrongly or leaks at default settings. This was a reading; only the rows marked * were also probed on real processes. The fixes had already
removed their exceptions from the manual.

| Exception | Verdict |
| --- | --- |
| A cut-off node keeps its old schema, views and users | Fixed by leases. A removed process that keeps running was listed as a known issue |
| Uncommitted DDL is visible; an outage separates DDL from its rows; a refilled table is briefly empty | Fixed. Several values under `per_key` can still commit apart |
| DDL commits the earlier writes of its query string | Fixed for one shard key value. A script with several commits in parts and says what stayed; the alternative is to refuse it |
| JDBC statements through metadata or `unwrap` miss the token | Fixed. Unwrapping to pgjdbc's class gives a stock connection |
| A write reads its subqueries before its lock | Fixed. Writes that cannot lock first were listed as a known issue |
| A check keeps its type after widening * | Fixed, except with a shift or `to_hex`, which now has an expected failure |
| An upgrade checks no stored row *; long names are cut | No bug: such rows stay and restore, and PostgreSQL does both too |
| One row or too much output blocks a view; heavy load ends a small node | Listed as known issues |
| No deadlock is found without a controller leader | Fixed |
| An old sole controller's disk or emptied seeds start another cluster | Listed as a known issue |
| Under `per_key`, values and batches commit separately, and a key change shows both rows | Not the default. Split values and the two rows were listed as known issues |
| A read without a token lags: through a pool, on a node that has just become `up`, or without a controller | No bug: it is a committed prefix, and only tokens promise freshness |
| A child precedes its parent without `REFERENCES` or a common session | No bug: nothing orders the two writes |
| `lockstep.session` lowers a token; one replica is a majority; plaintext sessions | Not the default, except plaintext on loopback |
| A majority of bad disks; an old memory image; the pauses of the restart rule; an exit after a failed fsync | Outside the fault model, or its price |
| A lock passes on before its holder knows; advisory locks rely on clocks | No bug: the holder cannot commit, or its session ends |
| The audit finds a wrong row late, shares the parser, and skips failing views and down nodes | Limits of detection, which cause no wrong row. Cached values are now compared, and `verify` names what it skipped |
| An import or restore is visible while partial; a feed cannot resume; a backup fails on DDL and omits settings; a restore invalidates tokens | No row is lost, and each failure is reported |
| Lagging flat views; the outage of the upgrade from 0.3.0; unlimited lock waits; stalled sockets | Cost time, not answers |
| A password change ends no session; no login rate limit; an unverified certificate; unencrypted files; a password in `psql URL` | As in PostgreSQL |
| Every user reads everything; the secret gives full access; open `/metrics` *; unsigned tokens | The documented access model, although PostgreSQL gives a new user no table. Metrics and tokens hold no row data |
| Unmeasured scale, and an incomplete fault run on separate machines | Missing evidence, which the manual states |
