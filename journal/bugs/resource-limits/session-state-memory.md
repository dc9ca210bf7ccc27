# Passwords, settings and savepoints ended a node

An independent model tester of the clients ended a node of 1g in three ways, as a `READ` user.

| Input | Cause | Fix |
| --- | --- | --- |
| A password of 6 million U+FDFA | SASLprep expands each to 18 characters, on the event loop | A password in SQL has at most 1,024 characters |
| 84 settings with names of 5 MB | Only values were limited | A name has at most 1,024 characters |
| 40,000 savepoints, each with another setting of 8 kB | Nothing counted them | Savepoints count in `sessions` (`SavepointMemory`) |

Limits per session do not bound 20,000 sessions, so the settings in effect and `lockstep.sequence_values` count in that pool too. A savepoint
counts only the values that it does not share with the previous one. Counting all would refuse the documented 10,000 savepoints after one large setting.

A fourth way was suspected from the code, and then reproduced: a queued write kept the name of every statement that was parsed after it, even a closed one.
128 names of 4 MiB ended a node. Queued writes are now sent after a long name, and once their undo actions or held-back output exceed what they have reserved.

**Cost.** Longer passwords and names get `54000`. A longer password can still be set as a verifier.

**Test.** `SessionMemoryIT`.
