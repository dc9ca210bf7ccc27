# Reading long arrays

An independent model tester of backup, restore and import found that an acknowledged array of 1.6 million integers, 3 MB as text, failed every `SELECT` and backup with `53200`. 0.3.0 read it.
A decoded integer counts 24 bytes, and a row is charged three times its values.

A lower charge would only have moved the limit: a row can have 16 million elements, and those really do not fit as objects. So an array of 2,048 elements or more
stays in its stored form (`PackedArray`), with an offset for every 16th element. Holding it is charged by that size, its text or binary output by the size of the output, and a
function that may copy it by the decoded size, as before. A backup never decodes it on a node.

The cost is that each pass over such an array decodes its elements again.

Test: `BackupRoundTripIT.readsAndRestoresALongArray`.
