# jsonb that its own functions could not read

An independent model tester of the libraries found that `jsonb_build_object` stored a key of 50,001 characters, or 1,001 levels, and that `->>` then failed on that row with `22P02`. The parser had its library's default
limits, and the constructors checked none.

From feature version 2 the functions read arguments without those limits, and refuse results beyond them with `54000` (`JsonbLimits`), as `jsonb_agg` always does. Removing the limits was rejected: formatting recurses, so a stack overflow would
decide a view's rows.

`=` and the right side of `@>` still failed on such a value. Both now keep a stack of their own; `@>` had overflowed a thread's even at the legal 1,000 levels. A comparison has no signature that could carry a
revision, so version 2 wraps its left operand in `lockstep.stored_jsonb`, and the upgrade rebuilds the views that compare `jsonb`. Changing the comparison itself would have made the two releases of a
rolling upgrade disagree. A cast of such a value to a number fails in PostgreSQL too, because it is a container; only the SQLSTATE differs, `22P02` for `22023`.

Tests: `BackupRoundTripIT.readsAndRestoresJsonbThatFunctionsNoLongerProduce` and `StoredJsonbTest`.
