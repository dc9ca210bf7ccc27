# The driver closed a connection after a definite error

**Found by** `RandomStatementsIT`, which failed once when another seed's DDL conflicted with a block that had committed rows early.

**Cause.** After a partial commit, a node replaces `40001` by `08007`. The driver closed its connection after every `08007`, although no write was in flight.

**Fix.** Such an error carries a hint, and the driver keeps the connection if the message has it. Without the hint, as when pgjdbc hides or translates it, it still closes.

**Test.** `DriverSessionIT.definiteErrorAfterAnEarlyCommitKeepsTheConnection`.

An independent model tester of the clients then found that the driver searched for the hint in the message of the exception, which pgjdbc translates, or shortens under
`logServerErrorDetail=false`. It now reads the field of the error.
