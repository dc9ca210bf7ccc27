# Checks and defaults of 0.3.0 missed later corrections

**Found by** the models that corrected the casts and the widening of checks.

**Symptom.** After an upgrade, `CHECK (b::char(3) = 'N1')` still refused `'N1 9GU'`, and `CHECK (v * 2 >= 0)` overflowed after `v` had become `bigint`.

**Cause.** These corrections bind the text again, and 0.3.0 [stored none](stored-definitions.md).

**Fix.** The upgrade to feature version 2 passes each affected cast through the binder again. To widen a check, `TableRebinder` prints it, and uses that
text only if it binds to the stored condition under the old types. The upgrade also widens the checks of columns that were widened before it.
Printing every definition was rejected: the printer omits the types of some literals, so an unverified text could change a constraint.

**Cost.** A stored row can violate a corrected check. It stays, and a backup restores it, but an update must correct it.

**Test.** `CatalogRebinderTest.upgradeCorrectsACheckWithoutText`. The cases were repeated on a directory and a backup of 0.3.0.

**Not fixable.** 0.3.0 stored `char 'abc'` like `'a'::char`, and `concat(c)` like `concat(c::text)`. Correcting one of each pair would corrupt the other.
`UpgradedDefaultTest` is the expected failure.
