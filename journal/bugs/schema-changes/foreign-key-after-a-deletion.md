# A new foreign key accepted children of a deleted parent

**Found by** an independent model tester of the core, in 16 of 40 rounds without a fault.

**Symptom.** One transaction deleted a product and added a foreign key from orders to products. Another session inserted an order of that product during the
commit. Both succeeded, and later orders of it did too.

**Cause.** A table that only gains constraints stays writable. A reference under another shard key value takes no lock, because its parent cannot be deleted,
so the check found the committed parent and cached that answer. But the transaction's own deletion precedes the key, and commits with it.

**Fix.** If a transaction with writes has used the table group of a new key's parent, it locks the child against writes before it publishes the key.

**Cost.** Those writers wait for the commit.

**Test.** `DdlAtomicitySimulationTest.newForeignKeyAcceptsNoChildOfAParentThatItsTransactionDeletes`.
