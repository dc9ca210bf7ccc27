# Checks and defaults of 0.3.0 missed later corrections

**Found by** the models that corrected the casts and the widening of checks.

**Symptom.** After an upgrade, `CHECK (b::char(3) = 'N1')` still refused `'N1 9GU'`, and `CHECK (v * 2 >= 0)` overflowed after `v` had become `bigint`.

**Cause.** These corrections bind the text again, and 0.3.0 [stored none](../../design/stored-definitions.md).

**Fix.** The upgrade to feature version 2 passes each affected cast through the binder again. To widen a check, `TableRebinder` prints it, and uses that
text only if it binds to the stored condition under the old types. The upgrade also widens the checks of columns that were widened before it.
Printing every definition was rejected: the printer omits the types of some literals, so an unverified text could change a constraint.

**Cost.** A stored row can violate a corrected check. It stays, and a backup restores it, but an update must correct it.

**Test.** `CatalogRebinderTest.upgradeCorrectsACheckWithoutText`. The cases were repeated on a directory and a backup of 0.3.0.

**Second fix.** An independent model tester of queries found that `CHECK (greatest(v, w) * 2 > 0)` still overflowed. The printer showed the array into which
the binder packs variadic arguments, and `greatest(ARRAY[v, w])` does not bind. `concat`, `concat_ws`, `format` and `jsonb_build_*` had the same fault, and their
text in `pg_catalog` meant something else. The printer now lists the arguments. The same test has five more cases, repeated on a directory of 0.3.0.

**Still open.** Other text does not bind to the stored condition either: `extract`, `position`, `concat` of a `char(n)` and a comparison of `jsonb`. Such a check
keeps its width, so it refuses some valid rows with `22003`. No fix was tried. `UpgradedDefaultTest.checkWithPositionUsesTheWiderType` is the expected failure.

**Not fixable.** 0.3.0 stored `char 'abc'` like `'a'::char`, and `concat(c)` like `concat(c::text)`. Correcting one of each pair would corrupt the other.
`UpgradedDefaultTest.typedCharLiteralKeepsItsLength` is the expected failure.
