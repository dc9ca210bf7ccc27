# Restoring values that input refuses

An independent model tester of backup, restore and import found backups that succeeded and could not be restored, and one of the libraries found the `jsonb` cases too. One row sufficed:

| Row | Refused by |
| --- | --- |
| A 9 kB value under an index that was created later | The key limit, which `CREATE INDEX` does not check because it writes nothing |
| A row that `ADD COLUMN ... DEFAULT` took beyond 16 MiB | The row limit |
| `jsonb` that a function gave a key of 60,000 characters, or 1,001 levels | The defaults of the JSON parser |
| A `timestamp(0)` that was rounded up beyond the last timestamp | The range check of the parser |
| A `text[]` of 11 MB of backslashes | The limit of 40 MiB on a `COPY` line |
| Rows of 8 MB or more, over the default four connections | The pool `sessions` |

The common cause is that a restore was ordinary input, so each limit of input had to hold for everything that could ever be stored.

Refusing each value at its source was rejected: it does nothing for existing backups, and the list has no end. A `char(10000000)[]` of six
letters has 60 MB of text. Higher limits were rejected because the node has no memory for them.

Now the command converts between the text of the backup and stored rows (`CopyTranscoder`, `TextFormat.parseStored`), and nodes see only stored rows
(`COPY ... (FORMAT packed)`). They check the structure and the types, but not the sizes (`WritePlan.Insert.isRestore`), so loading needs the admin privilege. The files are unchanged,
and earlier backups restore. A file with a row over 1 MiB loads alone; a retry after `53200` would not be safe, since a part of the file may be committed. With a
node of the previous release, both commands send text.

Several indexes over a value of many megabytes still exceed one transaction, so such a table gets its local indexes after its rows, as in the source. Doing so for every table was rejected: the
first write under a shard key value then builds all its entries in one transaction, which fails for a large one. Finding those tables decompresses the files of tables with several local indexes twice.

Reading the parsers showed one more loss: an array whose only element is a Unicode space was read as empty. Only ASCII white space is now ignored.

The cost is CPU and memory in the client, which now formats and parses all values, and less concurrency for wide rows. It was not timed.

Tests: `BackupRoundTripIT`, and `CopyFormatTest` for damaged packed rows.
