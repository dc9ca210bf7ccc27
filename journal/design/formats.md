# Formats that allow rolling upgrades

## Problem

The codec wrote Java's class names, and fields in their order of declaration. It refused an added field, and peers needed equal versions, so
both upgrades so far were outages. Two swapped `long` components decoded without an error, and 256 class names could never change.

The risk was real. Since 0.3.0, `Expression.Subquery` had gained a field at its start, which no test noticed. We found it when we first
compared the two releases' layouts mechanically.

## Libraries

One encoding and one decoding, from and to our records, in JMH on a virtual machine: the mean of six iterations in three forks. Each JVM had
first run all three messages. The 99.9% intervals are 5 to 85% of the means, so only factors of two are differences.

| ns, bytes allocated, bytes sent | One acknowledgement | 8 appends of 150 bytes and 8 acknowledgements | One array of 1,500 bytes |
| --- | --- | --- | --- |
| The previous codec | 264, 216, 34 | 3,289, 3,352, 1,600 | 314, 1,632, 1,519 |
| **Schema and generated code** | 147, 160, 24 | 3,816, 3,296, 1,571 | 360, 1,584, 1,514 |
| Apache Fory 1.7.8, compatible mode | 230, 128, 116 | 3,503, 3,264, 1,930 | 318, 1,552, 1,546 |
| Protocol Buffers 4.36.2, with the mapping to records | 484, 1,240, 26 | 8,465, 16,928, 1,683 | 650, 3,600, 1,514 |
| Kryo 5.7.1, default serializers | 632, 384, 20 | 14,027, 7,176, 1,510 | 591, 1,680, 1,509 |
| Jackson CBOR 2.23.0 | 1,962, 2,224, 92 | 26,832, 18,024, 2,748 | 1,607, 4,552, 1,530 |

Protocol Buffers has the rules for change that we need, but takes two to three times the CPU, and needs two mapping functions for each of
about 300 types. Fory is as fast as our code. As configured, it makes a small message five times larger. We would also have had to add the
conversion of 0.3.0's bytes, and irreplaceable data would depend on the library's own format. So the codec stayed ours, with field positions
fixed in a schema as in Protocol Buffers. These measurements came after that choice, and did not overturn it. SBE was not tried.

**A wrong guess:** that boxing made the old codec slow. Once compiled, its method handles allocated only 56 bytes more per message, and they are
as fast for a large one. The generated code pays for the length prefixes, and gains only on small messages, where the class name was looked up.

In the saturated mix on three one-core nodes, the codec fell from 36 µs and 7.5 kB per write to 8 µs and 1.5 kB, of which 1.2 kB are the received
payloads. Most of that belongs to the flat messages that other changes introduced at the same time; the two were not timed apart. What
remains are cache misses.

| Tried afterwards | Result |
| --- | --- |
| A small table per interface instead of `ClassValue` and an array of all ids | 8.2 and 7.8 µs per write, one run each. Kept, because it is also less code |
| Moving short contents at once instead of deferring their prefixes | 3.1, 3.3 and 2.4 µs against 3.1, 3.4 and 3.3 for the second message. Not kept |

## Decisions

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| Where ids live | A text file per module, bound to the classes by name | Annotations need a scan or a processor to find a class by its id, and cannot describe a removed field |
| Fields | By position, each a number or length-prefixed | A tag per field costs a byte and a branch, and only helps sparse records |
| New ids | From a hash of the name | With the next free number, parallel branches collide |
| Data of 0.3.0 | Converted as it is read, from a frozen description. A version byte tells the two apart | Rewriting every store at the first start needs code in each role, and must itself survive crashes |
| Feature version | In the catalog, so that it changes at a cut, reaches the analyzer, and is part of a backup | As a separate setting it would be a second number beside the version of the SQL semantics |
| Raising it | By an operator | Raising it when the last node has restarted leaves no time to take an upgrade back |
| DDL during that | The upgrade fails and is repeated | Blocking DDL for a rebuild of unknown length is an outage, and a pending change may be the undo of another |

The bytes of an error row identify it in a view, so a retraction must repeat what 0.3.0 wrote. They now have their own fixed format.

## Tests on real processes

- 0.3.0 was killed under load with 660,000 orders, an error row and a client that recorded its writes. The new build kept every dataflow and every
  acknowledged write, accepted the last token, retracted the error row, and passed `lockstep verify`.
- A made-up next release had feature version 2, another peer version, and reordered and added fields in two records. Three nodes were upgraded
  one by one under writes, one was taken back and upgraded again, and the version was raised. All 1,897 acknowledged writes were there, the
  views were equal in the mixed cluster too, and the old release was then refused.
- The first attempt at that failed, because one of the two records had no fields listed in the schema yet, and so followed its declaration.
  `FormatsTest` requires every field to be listed.
- The first migration of the controller's log failed. `MetadataDelta.catalog` had been renamed since 0.3.0, and a new field had taken its name.
  `FormatsTest` now compares the type ids of fields too.

No function has two implementations yet. `FeatureUpgradeTest` stands in for one with a view whose stored plan differs from its text.
