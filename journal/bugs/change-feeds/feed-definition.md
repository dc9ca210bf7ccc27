# Three faults in how a feed starts

**Found by** independent model testers of the clients and by reviews of other fixes. `ChangeFeedSimulationTest` showed each before its fix.

| Symptom | Cause | Fix |
| --- | --- | --- |
| `SUBSCRIBE` got `54000` if the first column held 5 MB | The feed's dataflow had that column as its index key, which is limited to 4 MiB | It has no key, since nothing stores its rows |
| After `DROP COLUMN`, rewriting a row with the same values sent -1 and +1 | The dataflow compared whole stored rows, and old ones keep the dropped value | It projects the visible columns |
| `SUBSCRIBE` on a lagging node failed with `55000` after two tables had swapped names | It was bound before the wait for its token | It confirms the schema after the wait, and is bound again |

The previous release runs both new definitions, so no feature version is needed. A `SUBSCRIBE` that races any DDL is bound once more.
