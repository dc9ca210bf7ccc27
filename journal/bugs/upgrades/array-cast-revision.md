# A cast changed its result without a feature version

An independent model tester of upgrades found that a view over `tags::text[]` was wrong after a rolling upgrade, for an array whose only element
is an unquoted U+3000. A fix of restores had corrected the array parser, which had read that as empty. A cast has no revision, so the stored plan
computed other rows than its view held.

The cast has its old result again. From feature version 2 the binder quotes such an element first, so the upgrade rebuilds the views that cast
text to an array. `COPY` and parameters keep the corrected parser.

Test: `ArrayCastRevisionTest`.
