# An error invited a retry although DDL had committed

Found by an independent model tester of the clients.

`CREATE SEQUENCE ids; BEGIN; UPDATE ...` commits its DDL at `BEGIN`. A later `55P03` or `40001` kept its code, which promises that nothing was
written, so a client could repeat the DDL. `TransactionCoordinator.describeEarlyCommits` looked only at rows. Such codes now become `08007`, with what
stays committed. Errors that blame the statement keep their code and the warning. It costs nothing.
`StatementRestartSimulationTest.errorAllowsNoRetryAfterDdlHasCommittedEarly` shows it.
