# Journal

`design/` has one entry for each key decision: the problem, the options with their measurements, the failures and the choice. `bugs/` has
the analyses of bugs, by area. An entry describes the commit at which it was written; the [manual](../README.md#manual) describes today's
product. A new entry gets a line here, and marks the entries that it supersedes.

## Design decisions

### Consensus, replication and the runtime

- [Consensus: our own Raft core and one shared log](design/consensus.md): its pacer is **superseded** by [write rounds](design/write-rounds.md)
- [Restarting from an old or empty disk](design/restart-rule.md)
- [Creating a cluster needs a file](design/creation-marker.md)
- [The runtime: lanes, the record codec and peer authentication](design/runtime.md): its codec is **superseded** by [formats](design/formats.md)
- [Formats that allow rolling upgrades](design/formats.md): its feature gates are **superseded** by [the full stop](design/full-stop-upgrade.md)
- [An upgrade with a full stop](design/full-stop-upgrade.md)
- [Entry batches: from a proposal to the projector](design/entry-batches.md)
- [Replication rounds, shard lanes and the cost of a write](design/write-rounds.md)
- [The network is the bottleneck: fewer packets, and a controller on the fastest links](design/packet-budget.md)
- [Planned stops](design/graceful-shutdown.md)
- [A node's return under load](design/node-return.md)
- [Slow machines](design/stragglers.md): its detector is **superseded** by [failover](design/failover.md)
- [Failover, stalled disks and capacity](design/failover.md)
- [One health model](design/health-model.md): shared timeouts, and stalls as a measure of capacity
- [Placement that rests](design/placement.md)
- [Failed fsyncs, damaged files and full disks](design/disk-failures.md)
- [A cut-off node answered from an old schema](design/serving-lease.md)
- [A lease's clock includes suspension](design/lease-clock.md)
- [Stuck event loops](design/stuck-loops.md)
- [A busy event loop keeps its leaderships](design/busy-loops.md)
- [The first use of the links between shard nodes](design/cold-links.md)
- [TLS by default beyond loopback](design/client-encryption.md)
- [Status that the node could not confirm](design/unconfirmed-health.md)

### Shards and transactions

- [Locks](design/locks.md)
- [FOR UPDATE under any condition](design/locking-queries.md)
- [Large arrays and subqueries in conditions](design/large-arrays.md)
- [Statements that wait for a row that moves](design/moved-rows.md)
- [Retrying a transaction without applying it twice](design/shard-retries.md)
- [The shard's write path](design/shard-write-path.md): its row representation is **superseded** by [the packed shard](design/packed-shard.md)
- [A shard without objects per row](design/packed-shard.md)
- [Write plans](design/write-plans.md)
- [Sending a pipelined transaction as one request](design/deferred-writes.md)
- [The gateway's write path](design/gateway-write-path.md)
- [Admission against logged dependencies](design/admission.md)
- [Parent keys on every shard lane](design/parent-keys.md)
- [Atomic commit across shards](design/atomic-commit.md)
- [Unique indexes and referential actions across shards](design/global-constraints.md)
- [Pacing bulk writes on view lag](design/bulk-writes.md): **superseded** by [backpressure](design/backpressure.md)
- [Bulk load, and data larger than memory](design/bulk-load.md)
- [A change of a shard key cannot be atomic](design/key-move-atomicity.md): **superseded** by [atomic commit](design/atomic-commit.md)
- [Migrations](design/migrations.md): its tentative changes are **superseded** by [provisional DDL](design/provisional-ddl.md)
- [Provisional DDL](design/provisional-ddl.md)
- [A crash during COMMIT left a refilled table empty](design/single-commit-point.md)
- [Background storage](design/background-storage.md)

### Cuts and views

- [Cuts: how views agree on a point in 64 logs](design/cuts.md)
- [The cost of a cut](design/cheap-cuts.md)
- [The interval between cuts](design/cut-interval.md): its rule for lag is **superseded** by [cluster pacing](design/cluster-pacing.md)
- [Pacing that does not depend on lag or on the number of lanes](design/cluster-pacing.md)
- [Larger cuts for bulk writes](design/bulk-cuts.md)
- [Letting flat views catch up](design/merged-cuts.md)
- [Deferring the fan-outs of a burst](design/fan-out-backlogs.md)
- [Sorting and filtering by a joined column](design/joined-sort-keys.md)
- [Joining popular rows in the read](design/read-time-joins.md)
- [The slowest reads of the price views](design/price-view-tails.md)
- [Ranks, subqueries and lists in views](design/page-views.md)
- [Backpressure from views](design/backpressure.md)
- [One dataflow per index](design/dataflow-per-index.md)
- [Factorised against flat joins](design/factorised-against-flat.md)
- [Projector operators over packed rows](design/packed-operators.md)
- [The cost of partitioned projectors](design/projector-scale-out.md): its choice of a replica is **superseded** by [redundant streams](design/redundant-streams.md)
- [Frames from the faster projector replica](design/redundant-streams.md)
- [A dataflow on one pair of projectors](design/projector-spans.md), since removed
- [Projectors move only with the nodes](design/projector-moves.md)
- [Automatic partition counts](design/partition-counts.md)
- [Reading projector state ahead](design/projector-read-ahead.md)
- [State that several indexes repeat](design/shared-state.md)
- [View layout](design/view-layout.md): its block format is **superseded** by [editing in place](design/view-in-place.md)
- [View reads and writes in memory](design/view-hot-paths.md): its block format is **superseded** by [editing in place](design/view-in-place.md)
- [Editing view blocks in place, and encoded heads](design/view-in-place.md)
- [Forwarded reads](design/forwarded-reads.md)
- [The stable cut](design/stable-cut.md)
- [Fresh reads by default](design/fresh-reads.md)
- [Fully replicated against partitioned views](design/view-partitions.md)
- [Fully replicated against partitioned views](design/view-partitions.md): its default is **superseded** by [automatic counts](design/partition-counts.md)
- [Memory bounds of view replicas and audits](design/view-memory-bounds.md)
- [Auditing views against their tables](design/audit.md): its distribution and pacing are **superseded** by [stored exchanges](design/audit-jobs.md)
- [Running checksums between projectors and their consumers](design/delivery-checksums.md)
- [Checksums from the shards' row images to the views' blocks](design/table-checksums.md)
- [More memory and less disk for views](design/view-capacity.md)
- [Storing views and projector output by column](design/columnar-compression.md)
- [Planning for two billion orders](design/two-billion-orders.md)
- [Release 0.3.0 on up to 1,000 small machines](design/two-core-clusters.md)
- [Builds that use every machine](design/parallel-builds.md)
- [Builds under load](design/builds-under-load.md)
- [A parallel backup that can resume](design/parallel-backup.md)
- [An audit that scales: stored exchanges, shared scans and a paced pass](design/audit-jobs.md)

### SQL and clients

- [The SQL parser](design/sql-parser.md)
- [A batch executor on an event loop](design/batch-executor.md)
- [Correlated subqueries, and equalities inside OR](design/correlated-subqueries.md)
- [Moving ad hoc queries to their data](design/query-pushdown.md)
- [Stored definitions across releases](design/stored-definitions.md)
- [Bind, Execute and the wait of a token read](design/client-frontend.md)
- [Every client interface against PostgreSQL, and the price of admission](design/client-interfaces.md)
- [Scans of small tables](design/small-table-scans.md)
- [A gateway beside the application](design/sidecar-gateways.md)
- [How a client chooses a replica](design/replica-choice.md)
- [An overload of forwarded reads](design/forwarding-overload.md)
- [Scheduling clients, and refusing the excess](design/overload.md)
- [Following a live PostgreSQL](design/follow.md)
- [Change feeds that outlive their subscriber](design/feed-retention.md)
- [Accepting a PostgreSQL application's schema](design/postgres-schemas.md)
- [Session and statement statistics that a page read does not pay for](design/activity-statistics.md)

### Memory and limits

- [The sum of the memory pools](design/memory-reserve.md)
- [Work whose cost depends on a user's input](design/work-meter.md)
- [Large catalogs](design/large-catalogs.md)
- [Large definitions](design/large-definitions.md)
- [Large values between the log and the frames](design/large-values.md)
- [The collector, and huge pages](design/collector.md)

### Measurements

- [The baseline](design/baseline.md): its figures are **superseded** by [the manual's](../docs/performance.md)
- [The packed page and write paths, measured together](design/packed-paths.md)
- [Scale-out](design/scale-out.md)
- [Where the time goes](design/time-table.md)
- [Release 0.4.0 against d454a023, PostgreSQL and Valkey](design/release-comparison.md)
- [The checks of release 0.4.0](design/release-checks.md)
- [Three nodes: what the new checks cost, and why a rate stops holding](design/three-node-capacity.md)
- [Tail latency, and where the CPU goes](design/tail-latency.md)
- [A node's first minutes](design/warm-up.md): its choice of inlining is **superseded** by [the next entry](design/inlining.md)
- [The JVM's default inlining, and what is left in the profile](design/inlining.md)
- [What the correctness fixes cost the main job](design/cost-of-the-fixes.md)

### Testing and reviews

- [The deterministic simulator](design/simulator.md)
- [The duration of CI](design/ci-time.md)
- [Fault testing: checking a history exactly](design/fault-testing.md)
- [The independent promise check of release 0.4.0](design/promise-check.md)
- [Random statements against PostgreSQL](design/random-statements.md)
- [Tests that had been weakened](design/weakened-tests.md)
- [Which caveats were faults](design/caveats-as-faults.md)
- [Which documented exceptions are bugs](design/documented-exceptions.md)
- [The manual contradicted itself in 29 places](design/contradictions-in-the-manual.md)

## Bugs

### Change feeds

- [A feed after a negative cut omitted all rows](bugs/change-feeds/feed-after-a-negative-cut.md)
- [A feed resumed on another relation after a rename](bugs/change-feeds/feed-after-a-rename.md)
- [Three faults in how a feed starts](bugs/change-feeds/feed-definition.md)
- [An open feed blocked a drain](bugs/change-feeds/feed-drain.md)
- [A feed confirmed a snapshot that was never committed](bugs/change-feeds/feed-during-refill.md)

### Clients

- [A session hung after its `COPY` was refused](bugs/clients/copy-refusal-hang.md)
- [A cursor survived its rollback](bugs/clients/cursor-after-rollback.md)
- [Query strings and pipelines ignored the default transaction modes](bugs/clients/implicit-transaction-isolation.md)
- [A few Unicode passwords never logged in through libpq](bugs/clients/password-normalization.md)
- [The commands changed `$$` in a password](bugs/clients/password-with-dollar-signs.md)
- [A portal took its snapshot at Execute](bugs/clients/portal-snapshot.md)
- [A prepared query returned other columns](bugs/clients/prepared-column-names.md)
- [A prepared write failed after a column was widened](bugs/clients/prepared-parameter-types.md)
- [A Query message ended the skipping after a failed write](bugs/clients/query-after-a-failed-pipelined-write.md)
- [A rollback to a savepoint kept READ ONLY](bugs/clients/savepoint-transaction-modes.md)
- [The example shop ordered twice, and exited with its node](bugs/clients/shop-repeated-order.md)
- [`SHOW lockstep.token` ran before the implicit commit](bugs/clients/shown-token-before-commit.md)
- [A skipped COMMIT discarded the savepoints](bugs/clients/skipped-commit-savepoints.md)
- [`statement_timeout` covered a whole query string](bugs/clients/statement-timeout-per-statement.md)
- [A read with a token used an older schema](bugs/clients/token-read-schema.md)
- [A retry through PgBouncer got no current token](bugs/clients/token-through-a-pooler.md)

### Disks and network

- [Clients starved on a node that was catching up](bugs/disks-and-network/clients-starve-during-catch-up.md)
- [A leader with a full or slow disk kept leading](bugs/disks-and-network/degraded-disk-leader.md)
- [DNS lookups stalled the log](bugs/disks-and-network/dns-stalls-the-log.md)
- [No statement freed a full disk](bugs/disks-and-network/freeing-a-full-disk.md)
- [An HTTP client that closed its output got no response](bugs/disks-and-network/http-half-close.md)
- [Idle HTTP connections block the health checks](bugs/disks-and-network/idle-http-connections.md)
- [Large entries caused elections](bugs/disks-and-network/large-entries-delay-heartbeats.md)
- [A leader that could not store the schema refused all writes](bugs/disks-and-network/leader-cannot-store-schema.md)
- [One cut link made shards unavailable to two nodes](bugs/disks-and-network/one-cut-link.md)
- [Snapshots never finished over a slow link or from a slow disk](bugs/disks-and-network/slow-snapshot-transfers.md)
- [Suspicions about links and stalls that did not reproduce](bugs/disks-and-network/suspicions-about-links-and-stalls.md)
- [Idle connections to the peer port ended a node](bugs/disks-and-network/unauthenticated-peer-sockets.md)
- [A leader's uncommitted entries had no useful bound](bugs/disks-and-network/unbounded-proposals.md)
- [A replica offered an unreadable checkpoint forever](bugs/disks-and-network/unreadable-checkpoint.md)
- [A read error in the log stops a node](bugs/disks-and-network/unreadable-log-block.md)

### Forced recovery

- [`cluster start` refused `--surviving-nodes`](bugs/forced-recovery/cluster-start-surviving-nodes.md)
- [All DDL failed after a forced recovery](bugs/forced-recovery/ddl-after-forced-recovery.md)
- [A majority of empty disks recovered without the operator](bugs/forced-recovery/empty-majority.md)
- [A forced recovery removed a check that held](bugs/forced-recovery/forced-recovery-drops-valid-check.md)
- [A forced recovery exhausted bounded sequences](bugs/forced-recovery/forced-recovery-exhausts-sequences.md)
- [A forced recovery kept a constraint that was dropped and added again](bugs/forced-recovery/forced-recovery-keeps-readded-constraint.md)
- [A forced recovery kept a check that was defined again](bugs/forced-recovery/forced-recovery-keeps-redefined-check.md)
- [A forced recovery kept a constraint that a lagging replica's rows violate](bugs/forced-recovery/forced-recovery-lagging-replica.md)
- [The last step of a forced recovery stopped shards](bugs/forced-recovery/forced-recovery-lost-targets.md)
- [After a forced recovery, nodes were ready before their views](bugs/forced-recovery/forced-recovery-ready-before-views.md)
- [After a forced recovery, a new column showed a lost column's values](bugs/forced-recovery/forced-recovery-reuses-column.md)
- [A forced recovery deleted a survivor's current replicas](bugs/forced-recovery/forced-recovery-stale-placement.md)
- [A forced recovery kept a stale schema over newer rows](bugs/forced-recovery/forced-recovery-stale-schema.md)
- [A forced recovery overwrote a survivor that it did not know](bugs/forced-recovery/forced-recovery-unknown-survivor.md)

### Import and backup

- [Digits of the locale in a backup](bugs/import-and-backup/backup-locale-digits.md)
- [A backup held a migration's DDL without its rows](bugs/import-and-backup/backup-of-half-a-migration.md)
- [Backup and restore commands of another release exited 0 with bad results](bugs/import-and-backup/commands-of-another-release.md)
- [An import failed on a child that preceded its parent](bugs/import-and-backup/import-child-before-parent.md)
- [Import read `10/2-2024` month first](bugs/import-and-backup/import-date-with-two-separators.md)
- [JSON null in an import](bugs/import-and-backup/import-json-null.md)
- [Values that import misread](bugs/import-and-backup/import-misread-values.md)
- [Import read an offset as a time](bugs/import-and-backup/import-offset-as-time.md)
- [Rows of quoted blanks in an import](bugs/import-and-backup/import-quoted-blank-rows.md)
- [Resuming an import whose rows were deleted](bugs/import-and-backup/import-resume-after-deletion.md)
- [Regional rows above the header](bugs/import-and-backup/import-rows-above-the-header.md)
- [Import refused valid files whose rows reference each other](bugs/import-and-backup/import-self-reference.md)
- [Import's validation missed defaulted and long keys](bugs/import-and-backup/import-unchecked-keys.md)
- [A restore that disconnected its own user](bugs/import-and-backup/restore-by-a-new-user.md)
- [A backup with a large catalog of 0.3.0 did not restore](bugs/import-and-backup/restore-of-a-large-catalog.md)
- [Restoring values that input refuses](bugs/import-and-backup/restore-of-accepted-values.md)
- [A default that names a view made a backup unusable](bugs/import-and-backup/restore-of-defaults-that-name-views.md)
- [A backup with repeated `char(n)` keys could not be restored](bugs/import-and-backup/restore-of-padded-keys.md)
- [A restore removed the trailing spaces of `bpchar`](bugs/import-and-backup/restore-strips-bpchar.md)
- [A restore trimmed stored `char(n)` values](bugs/import-and-backup/restore-trims-char-values.md)
- [One failed view in a restore](bugs/import-and-backup/restore-with-a-failed-view.md)
- [A restored sequence repeated values beyond 2^63 from its start](bugs/import-and-backup/sequence-distance-overflow.md)
- [A sequence that is reset during a backup](bugs/import-and-backup/sequence-reset-during-a-backup.md)

### JDBC driver

- [The HikariCP recipe for `'latest'` was rolled back](bugs/jdbc/hikari-latest-recipe.md)
- [The driver sent a batch again after a part of it had committed](bugs/jdbc/jdbc-batch-sent-twice.md)
- [The driver closed a connection after a definite error](bugs/jdbc/jdbc-closed-after-a-partial-commit.md)
- [The driver discovered no nodes through plain statements](bugs/jdbc/jdbc-discovery.md)
- [Statements through pgjdbc's own objects missed the shared token](bugs/jdbc/jdbc-exposed-objects.md)
- [Reads failed with prepareThreshold=-1](bugs/jdbc/jdbc-forced-binary.md)
- [Idle driver connections failed long after a restart](bugs/jdbc/jdbc-idle-sockets.md)
- [An abandoned write overwrote later ones](bugs/jdbc/jdbc-late-write.md)
- [The driver kept writing to a replaced cluster](bugs/jdbc/jdbc-old-cluster.md)
- [A failed auto-commit batch left its first 255 rows](bugs/jdbc/jdbc-partial-batch.md)
- [The driver reported 57P03 for a committed write](bugs/jdbc/jdbc-reconnection-error.md)
- [The driver repeated a committed write](bugs/jdbc/jdbc-repeated-write.md)
- [The driver gave a token without the write](bugs/jdbc/jdbc-routed-token.md)
- [The JDBC driver showed the positions of the wrong socket](bugs/jdbc/jdbc-shown-positions.md)
- [A write with a node's `08007` overwrote later ones](bugs/jdbc/jdbc-unknown-outcome-from-a-node.md)
- [The shared token missed writes through a ResultSet](bugs/jdbc/jdbc-updatable-result-token.md)
- [The shared token missed a write before `SET lockstep.session`](bugs/jdbc/jdbc-write-before-session-reset.md)

### Membership

- [Two controller voters stayed in one zone](bugs/membership/controller-zones.md)
- [A sole seed that had been declared dead never rejoined](bugs/membership/dead-sole-seed.md)
- [A disk from a group of one replica lost writes](bugs/membership/disk-of-a-sole-replica.md)
- [A long transaction postponed a drain without limit](bugs/membership/drain-behind-transactions.md)
- [One TRUNCATE ran twice](bugs/membership/evicted-command-outcomes.md)
- [A data directory of another cluster replaced the controller's state](bugs/membership/foreign-data-directory.md)
- [A node without a link to the controller kept its shards after a schema change](bugs/membership/hand-over-after-schema-change.md)
- [A relayed node without a link to the controller kept its shards](bugs/membership/hand-over-behind-a-relay.md)
- [An idle transaction kept a shard on a node that was down](bugs/membership/hand-over-behind-a-transaction.md)
- [A warning of the JVM kept a node from starting](bugs/membership/launcher-jvm-warning.md)
- [A migration beside a node's stop failed other sessions' writes](bugs/membership/lease-wait-after-a-stop.md)
- [The largest partition counts caused a crash loop](bugs/membership/partition-counts.md)
- [A replaced machine kept voting](bugs/membership/replaced-machine-keeps-voting.md)
- [A replaced machine at its replacement's address took the id back](bugs/membership/replaced-machine-same-address.md)
- [A replacement at a new address never joined](bugs/membership/replacement-at-a-new-address.md)
- [A replaced sole seed created a second cluster](bugs/membership/sole-seed-forks-cluster.md): **superseded** by [the creation marker](design/creation-marker.md)
- [Writes stayed throttled without a controller](bugs/membership/stale-pacing.md)

### Resource limits

- [Three steps of a query took exponential time](bugs/resource-limits/exponential-query-steps.md)
- [jsonb that its own functions could not read](bugs/resource-limits/jsonb-beyond-its-limits.md)
- [Reading long arrays](bugs/resource-limits/long-arrays.md)
- [A view with many joins stopped the controller](bugs/resource-limits/many-joins.md)
- [Thousands of idle cursors stalled every view](bugs/resource-limits/many-pinned-cuts.md)
- [A mix of the largest statements ended a node](bugs/resource-limits/mixed-large-load.md)
- [A power of a number near 1 stopped the event loops](bugs/resource-limits/numeric-power-near-one.md)
- [One escape stopped the event loops](bugs/resource-limits/regex-case-folding-loop.md)
- [One slow statement made a leader keep all later results](bugs/resource-limits/retained-results.md)
- [Savepoints were charged for the names of all settings](bugs/resource-limits/savepoints-charged-for-names.md)
- [A transaction kept one schema for each statement](bugs/resource-limits/schemas-per-statement.md)
- [Passwords, settings and savepoints ended a node](bugs/resource-limits/session-state-memory.md)
- [Slow readers ended a node](bugs/resource-limits/slow-readers.md)
- [Small open transactions bypassed their pool](bugs/resource-limits/small-open-transactions.md)
- [Many queries of one kind ended a node](bugs/resource-limits/uncounted-query-memory.md)
- [A search for further unmetered calls](bugs/resource-limits/unmetered-calls.md)
- [A view with thousands of AND terms overflowed the stack](bugs/resource-limits/view-with-thousands-of-conjuncts.md)

### Schema changes

- [A deletion cascaded through a foreign key that was rolled back](bugs/schema-changes/cascade-through-uncommitted-key.md)
- [A constraint was added over violating rows](bugs/schema-changes/constraint-beside-truncate.md)
- [DDL destroyed a table of another name](bugs/schema-changes/ddl-after-a-rename.md)
- [BEGIN committed the earlier DDL of a query string](bugs/schema-changes/ddl-before-begin.md)
- [DDL stopped a per_key transaction between its values](bugs/schema-changes/ddl-between-per-key-commits.md)
- [A failed query string kept its table and its rows](bugs/schema-changes/ddl-in-a-failed-query-string.md)
- [A script read a stale view after REFRESH](bugs/schema-changes/ddl-without-a-change-in-a-script.md)
- [A demoted administrator committed DDL](bugs/schema-changes/demoted-administrator.md)
- [A drop committed without the copy of its data](bugs/schema-changes/drop-before-its-backfill.md)
- [An error invited a retry although DDL had committed](bugs/schema-changes/error-after-early-ddl-commit.md)
- [An upsert after a drop could not commit](bugs/schema-changes/excluded-as-dropped-column.md)
- [A new foreign key accepted children of a deleted parent](bugs/schema-changes/foreign-key-after-a-deletion.md)
- [A resumed node dropped a table that others had filled](bugs/schema-changes/late-rollback.md)
- [A table lock outlived its transaction](bugs/schema-changes/late-table-lock.md)
- [A new column stopped a write between its shard key values](bugs/schema-changes/locking-write-beside-new-column.md)
- [A block in one query string always got a false 40001](bugs/schema-changes/queued-write-before-published-ddl.md)
- [A write beside a migration stored shifted columns](bugs/schema-changes/replanned-insert-columns.md)
- [A replanned write kept its old rows](bugs/schema-changes/replanned-source-rows.md)
- [A replayed deletion cascaded through a new foreign key](bugs/schema-changes/replayed-deletion-cascades.md)
- [A rollback never restored a table whose view could not be built](bugs/schema-changes/rollback-without-view-builds.md)
- [A rolled-back primary key left rows that nothing could find](bugs/schema-changes/rolled-back-primary-key.md)
- [A schema change returned before it was in effect](bugs/schema-changes/schema-change-returns-early.md)
- [A block skipped DDL because of its outdated schema](bugs/schema-changes/skipped-ddl-in-a-block.md)
- [Running statements failed beside another session's DDL](bugs/schema-changes/statement-overtaken-by-ddl.md)
- [A TRUNCATE was visible on one shard while another accepted writes to the old rows](bugs/schema-changes/truncate-before-every-shard.md)
- [Other sessions saw uncommitted DDL, and a rollback could keep it](bugs/schema-changes/uncommitted-ddl.md)
- [DDL on unrelated tables starved scans and `'latest'` reads](bugs/schema-changes/unrelated-ddl-starves-reads.md)
- [Failed DDL dropped other sessions' writes](bugs/schema-changes/writes-during-a-row-check.md)

### SQL

- [A cast to char(n) kept a trailing space](bugs/sql/char-cast-trailing-space.md)
- [A nested subquery under one shard key value counted as a scan](bugs/sql/nested-keyed-subquery.md)
- [A child with trailing spaces missed its char(n) parent](bugs/sql/padded-foreign-key.md)
- [setval reset another session's sequence](bugs/sql/predicted-sequence-id.md)
- [Alternatives confused letter cases](bugs/sql/regex-alternatives.md)
- [RE2 read braces differently from PostgreSQL](bugs/sql/regex-braces.md)
- [An empty match split a character](bugs/sql/regex-empty-match.md)
- [Groups divided a match differently from PostgreSQL](bugs/sql/regex-groups.md)
- [Identity inserts failed with 08007 without a controller](bugs/sql/sequences-without-a-controller.md)
- [References to one WITH query disagreed](bugs/sql/shared-with-queries.md)
- [Rare statements silently differed from PostgreSQL](bugs/sql/silent-sql-differences.md)
- [A scan failed if each page took over two seconds](bugs/sql/slow-scan-pages.md)
- [A write computes values that its shard does not use](bugs/sql/untaken-branches.md)
- [A volatile function in FROM ran once per row](bugs/sql/volatile-function-in-from.md)

### Transactions

- [An advisory lock had two holders after a partition](bugs/transactions/advisory-lock-late-grant.md)
- [A restarted statement repeated or leaked its advisory locks](bugs/transactions/advisory-lock-restart.md)
- [A commit with an advisory lock hung without the controller](bugs/transactions/advisory-lock-without-a-controller.md)
- [A subquery in a branch made an `UPDATE` commit in parts](bugs/transactions/branch-made-bulk-write.md)
- [A bulk write committed earlier writes, and divided one value's rows](bugs/transactions/bulk-write-early-commit.md)
- [A bulk write outlived its FOR UPDATE lock](bugs/transactions/bulk-write-lost-lock.md)
- [A correlated subquery used the target row from before the lock](bugs/transactions/correlated-subquery-recheck.md)
- [Deadlocks were not resolved without a controller](bugs/transactions/deadlock-without-a-controller.md)
- [A write that scans got 72000](bugs/transactions/expired-cut-of-a-write.md)
- [A write with `key IN (subquery)` read before its lock](bugs/transactions/listed-write-keys.md)
- [A write read its own shard key value before locking it](bugs/transactions/lock-before-source.md)
- [A write that looked up its shard key value read before its lock](bugs/transactions/looked-up-write-keys.md)
- [A rollback discarded rows that a transaction had moved](bugs/transactions/moved-rows-and-early-commits.md)
- [References to old rows failed without a controller majority](bugs/transactions/old-reference-without-controller.md)
- [A partial commit was reported as 53200](bugs/transactions/partial-commit-codes.md)
- [A read-only user could block writers](bugs/transactions/read-user-locks.md)
- [A default of `CURRENT_TIMESTAMP` prevented the replay of a commit](bugs/transactions/replay-with-current-timestamp.md)
- [A rollback discarded a total that the client computed](bugs/transactions/total-computed-by-the-client.md)
- [A failed bulk write did not report its committed rows](bugs/transactions/unreported-bulk-commit.md)
- [Reading a view committed a script's earlier writes](bugs/transactions/view-read-in-a-script.md)
- [A volatile condition was not checked on the locked row](bugs/transactions/volatile-condition-recheck.md)
- [Writes that lock first locked too much](bugs/transactions/write-lock-scope.md)

### Upgrades

- [A cast changed its result without a feature version](bugs/upgrades/array-cast-revision.md)
- [Checks and defaults of 0.3.0 missed later corrections](bugs/upgrades/checks-without-text.md)
- [A node that missed the upgrade or a removal answered from an old schema](bugs/upgrades/lease-of-outdated-nodes.md)
- [Binding a view again shifted its columns](bugs/upgrades/rebound-view-positions.md)
- [An upgrade bound a view in another time zone](bugs/upgrades/upgrade-time-zone.md)

### Views

- [The audit missed wrong index keys, cached values and disk copies](bugs/views/audit-coverage.md)
- [The audit discarded a correct view over 9.5 and 9.50](bugs/views/audit-equal-values.md)
- [A build made an active view fail](bugs/views/build-fails-active-view.md)
- [ConcurrentLookupTest missed a key once](bugs/views/concurrent-lookup-test-failure.md)
- [Views that end the process](bugs/views/crash-loops.md)
- [A lagging view stops when all replicas of a shard die](bugs/views/dead-shard-lagging-view.md)
- [A plain view read got 72000 after faults](bugs/views/expired-cut-after-faults.md)
- [Views evaluated expressions that their queries skip](bugs/views/fallible-view-expressions.md)
- [An implicit index missed equal values](bugs/views/implicit-index-spellings.md)
- [A view's LIMIT ignored the order of a limited subquery](bugs/views/nested-limit-order.md)
- [Readers lost their cut after a rebuild, a drain or merged cuts](bugs/views/pinned-generations.md)
- [A rebuilt index was quarantined again](bugs/views/quarantine-of-a-rebuilt-index.md)
- [Readiness with a view that cannot be rebuilt](bugs/views/readiness-with-an-unbuildable-view.md)
- [A repeated lookup column ended a node](bugs/views/repeated-lookup-column.md)
- [A view replica copied the same checkpoint without end](bugs/views/endless-checkpoint-copies.md)
- [Long rebuilds delayed the repair of a failed index](bugs/views/starved-repairs.md)
- [Two leads that showed no bug](bugs/views/unconfirmed-view-leads.md)
- [One row blocks a view, and views exhaust the heap](bugs/views/views-blocked-by-data.md)
