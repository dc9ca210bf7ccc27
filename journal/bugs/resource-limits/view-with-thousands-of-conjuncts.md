# A view with thousands of AND terms overflowed the stack

**Found by** the model that limited the size of definitions. An independent model tester of upgrades found the worse symptom.

**Symptom.** A view with 3,333 `AND` terms in `WHERE` failed with `54001`, although `AND` does not count as nesting. A node with compiled
code could accept it. Then the upgrade, which binds it in a new JVM, ended the node at every start, and a restore failed.

**Cause.** `SubqueryDecorrelator` gave each conjunct a filter node, and the optimizer recurses once for each node. The upgrade did not catch
`StackOverflowError`.

**Fix.** Consecutive conjuncts share a filter. The optimizer had merged them in the same order, so stored plans do not change. Any other overflow
now makes the definition invalid instead of ending the node. There is no cost.

**Test.** `ViewEvaluationSimulationTest.viewMayHaveThousandsOfConjuncts`.
