# A transaction kept one schema for each statement

An independent model tester of transactions found that 35,000 small `INSERT`s with literals, in one transaction on a table of 102 columns,
exhausted their leader's heap. With parameters, 60,000 committed.

**Cause.** A transaction remembers the table definitions under which it has run. Each literal statement has its own plan with its own copy of
them, and `Transaction.becomeIdle` compared these by identity.

**Fix.** It compares the definitions, so the list has one entry per table and definition. That costs one comparison per statement of an
interactive transaction.

**Test.** `TransactionTest.distinctPlansOfOneTableShareOneSchema`.
