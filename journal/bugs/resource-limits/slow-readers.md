# Slow readers ended a node

An independent model tester of the clients had 900 to 1,750 sessions select 4 MB each and not read it. The node ran out of direct memory.

**Cause.** What a socket does not take waits in a direct buffer of Netty, up to 256 KiB plus one write for each connection. No pool counted it.

**Fix.** The pool `socket_output` counts these buffers (`QueuedOutput`), and a connection stops producing at 64 KiB. At three quarters of the pool, a result
that has filled one buffer fails with `53200`. Clients can also queue many short results, and an error would only join that queue, so a full
pool closes the connections that have not read for longest. Counting in `sessions` was rejected: slow readers would then fail everyone's prepared statements.

Two heap buffers had the same fault, and now count in `sessions`. Output that the client has not asked to flush is sent early once half of
that pool is used. Input of up to 256 KiB has already arrived, so it is counted regardless, and ends its session at 1.5 times the pool.

**Cost.** While several hundred clients of a node of 1g do not read, results over 128 KiB can fail for all its clients.

**Tests.** `SessionMemoryIT.longResultsAreRefusedWhileSlowReadersFillTheirPool`, and two in `PgConnectionTest`.
