# A view with thousands of AND terms is refused

**Found by** the model that limited the size of definitions. It is open, and no fix has been tried.

**Symptom.** A joined view with 3,333 `AND` terms fails with `54001`, although `AND` does not count as nesting. No node ends.

**Cause.** Not known.

**Test.** None. It was seen on real nodes, and three such views were accepted in the simulator.
