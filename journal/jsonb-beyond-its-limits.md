# jsonb that its own functions could not read

An independent model tester of the libraries found that `jsonb_build_object` stored a key of 50,001 characters, or 1,001 levels, and that `->>` then failed on that row with `22P02`. The parser had its library's default
limits, and the constructors checked none.

From feature version 2 the functions read arguments without those limits, and refuse results beyond them with `54000` (`JsonbLimits`), as `jsonb_agg` always does. Removing the limits was rejected: formatting and comparing recurse, so a stack overflow would
decide a view's rows, and casts and comparisons have no revisions, so two releases would disagree. For that reason `=`, a cast to a number, and the right side of `@>` still fail on such a value from an earlier release.

Test: `BackupRoundTripIT.readsAndRestoresJsonbThatFunctionsNoLongerProduce`.
