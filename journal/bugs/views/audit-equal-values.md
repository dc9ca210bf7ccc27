# The audit discarded a correct view over 9.5 and 9.50

**Found by** an independent model tester of views.

**Symptom.** With both `9.5` and `9.50` in a group, a view of `max(price)::text` was reported as different on every pass, and all its replicas
were discarded each time.

**Cause.** SQL may return any of several equal values. Projectors order them by their stored bytes, whereas the batch executor kept the first
that it met. The digests treat them as equal, but not after a cast to text, `scale` or a `jsonb` constructor. The same held for `min`, group
keys, `DISTINCT` arguments, ties under `LIMIT`, arrays of numerics, and `0` against `-0`.

**Fix.** The audit runs its query with `TieBreaking.ENCODING_ORDER`, which makes the executor choose as projectors do. Other queries keep the
input order, so no result changes. No view or hash changes either, so an upgrade adds no false alarm; the old one remains while an old node
runs an audit worker.

**Cost.** One comparison per row for numeric, floating-point and array group keys, in the audit alone.

**Test.** `ViewEvaluationSimulationTest.auditAcceptsEitherSpellingOfEqualNumerics`, with eleven queries.
