package io.lockstep.cli.follow;

import com.google.common.base.Stopwatch;
import io.lockstep.cli.transfer.RetryingConnection;
import io.lockstep.client.DatabaseUrl;
import io.lockstep.sql.catalog.Catalog;
import io.lockstep.sql.catalog.Namespace;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Copies the source and then applies its changes. After any failure it starts again from the position that the cluster has
 * committed with the rows, so each transaction is applied once.
 */
final class Follower {
    private static final Duration RETRY_DELAY = Duration.ofMillis(500);
    private static final Duration SCHEMA_CHECK_INTERVAL = Duration.ofSeconds(1);

    /** Ends the wait for a server that has stopped without closing its connections. */
    private static final Duration NETWORK_TIMEOUT = Duration.ofSeconds(45);

    private final DatabaseUrl sourceUrl;
    private final DatabaseUrl url;
    private final List<String> excludedNames;
    private final List<String> recopiedNames;
    private final TableCopier copier;
    private final Recopier recopier;
    private final LagReport lagReport = new LagReport();
    private final Set<String> printedNotices = new HashSet<>();
    private boolean hasConnected;
    private boolean hasState;
    private long appliedLsn;

    /** Whether no schema check has completed since the last failure. Each one advances the position, even if it fails. */
    private boolean isRetrying;

    Follower(
            DatabaseUrl sourceUrl,
            DatabaseUrl url,
            List<String> excludedNames,
            List<String> recopiedNames,
            int connectionCount) {
        this.sourceUrl = sourceUrl;
        this.url = url;
        this.excludedNames = excludedNames;
        this.recopiedNames = new ArrayList<>(recopiedNames);
        copier = new TableCopier(url, connectionCount);
        recopier = new Recopier(copier);
    }

    /** Returns after a cutover or a cancellation. */
    void run() throws SQLException, InterruptedException {
        long failedLsn = -1;
        for (int attempt = 0; ; attempt++) {
            try (Mirror mirror = new Mirror(url, attempt);
                    Source source = mirror.connectToSource(sourceUrl)) {
                hasConnected = true;
                follow(source, mirror);
                return;
            } catch (SQLException e) {
                if (RetryingConnection.isTransient(e) ? !hasConnected : !hasState) {
                    throw e;
                }
                if (RetryingConnection.isTransient(e)) {
                    System.err.println("retrying after an error: " + e.getMessage());
                } else if (failedLsn != appliedLsn && !isRetrying) {
                    // A second attempt finds what another command has changed.
                    failedLsn = appliedLsn;
                    isRetrying = true;
                } else if (e instanceof StaleTableException cause) {
                    recopier.addStaleTable(cause);
                } else {
                    throw e;
                }
                Thread.sleep(RETRY_DELAY);
            }
        }
    }

    private void follow(Source source, Mirror mirror) throws SQLException, InterruptedException {
        source.checkAsynchronous();
        while (!source.tryLock()) {
            printNotice("waiting, because another lockstep follow is running");
            Thread.sleep(RETRY_DELAY);
        }
        // The slot is read first, since a follower confirms a position only after it has committed it.
        Optional<Source.Slot> slot = source.fetchSlot();
        Mirror.Progress progress = mirror.fetchProgress().orElse(null);
        if (progress == null && hasState) {
            System.out.println("stopped, because following was cancelled");
            return;
        }
        if (progress != null && progress.phase().compareTo(Mirror.Phase.FOLLOWING) > 0) {
            System.out.println("stopped, because of the cutover");
            return;
        }
        if (progress == null) {
            checkSource(source, mirror);
            mirror.createState();
        }
        hasState = true;
        mirror.setExcludedNames(excludedNames);
        mirror.dropStagingTables();
        if (progress == null || progress.phase() == Mirror.Phase.COPYING) {
            copyDatabase(source, mirror);
        } else {
            appliedLsn = progress.appliedLsn();
            checkSlot(source, slot.orElse(null));
        }
        applyStream(source, mirror);
    }

    /** Lists all obstacles at once, before anything is created. */
    private void checkSource(Source source, Mirror mirror) throws SQLException {
        source.checkWalLevel();
        List<SourceTable> tables = source.fetchTables(source.connection(), 0);
        for (String name : excludedNames) {
            if (tables.stream().noneMatch(table -> table.matchesAny(List.of(name)))) {
                throw new CannotFollowException("--exclude-table " + name + " names no table of the source");
            }
        }
        Catalog catalog = mirror.fetchCatalog();
        String obstacles = tables.stream()
                .filter(table -> !table.matchesAny(excludedNames))
                .flatMap(table -> findObstacle(catalog, table).stream())
                .collect(Collectors.joining("\n  "));
        if (!obstacles.isEmpty()) {
            throw new CannotFollowException(
                    "cannot follow these tables; change them, or name them with --exclude-table:\n  " + obstacles);
        }
    }

    private static Optional<String> findObstacle(Catalog catalog, SourceTable table) {
        boolean isNameTaken = catalog.findObject(Namespace.toStoredName(table.schema(), table.name())) != null;
        return Optional.ofNullable(isNameTaken ? "exists in the cluster already" : table.problem())
                .map(problem -> table.formatName() + " " + problem);
    }

    private void checkSlot(Source source, Source.@Nullable Slot slot) throws SQLException {
        String problem = slot == null
                ? "does not exist"
                : slot.isLost()
                        ? "has lost its log, because it exceeded max_slot_wal_keep_size"
                        : slot.confirmedLsn() > appliedLsn
                                ? "has been advanced beyond the cluster's position"
                                : source.fetchCurrentLsn() < appliedLsn
                                        ? "belongs to a server that has lost applied transactions"
                                        : null;
        if (problem != null) {
            throw new CannotFollowException(
                    "the replication slot %s %s; run lockstep follow cancel, drop the tables, and start again"
                            .formatted(source.slotName(), problem));
        }
    }

    private void copyDatabase(Source source, Mirror mirror) throws SQLException, InterruptedException {
        checkSource(source, mirror);
        source.dropReplication();
        source.createPublication();
        Set<Long> oids = copier.publishTables(
                source, source.fetchSchema(excludedNames).tables().values());
        try (SourceSnapshot snapshot = SourceSnapshot.create(source, /* isTemporary= */ false)) {
            List<SourceTable> copies = copier.copyTables(snapshot, oids, mirror);
            mirror.reconnectIfLost();
            FollowedSchema schema = new FollowedSchema(source, mirror);
            schema.addCopiedTables(copies);
            schema.writer()
                    .commit(
                            Mirror.ADVANCE_STATEMENT,
                            Sql.formatLsn(0),
                            Mirror.Phase.COPYING.name(),
                            Sql.formatLsn(snapshot.getLsn()),
                            null);
            appliedLsn = snapshot.getLsn();
        }
    }

    private void applyStream(Source source, Mirror mirror) throws SQLException, InterruptedException {
        for (SourceTable table : source.fetchTables(source.connection(), 0)) {
            if (table.matchesAny(excludedNames)) {
                source.setPublished(table, false);
            }
        }
        try (Connection connection = source.openReplicationConnection();
                ReplicationStream stream =
                        new ReplicationStream(connection, source.slotName(), source.slotName(), appliedLsn)) {
            FollowedSchema schema = new FollowedSchema(source, mirror);
            Applier applier = new Applier(source, stream, schema, appliedLsn, lagReport);
            schema.forgetReleasedTables(excludedNames);
            schema.adoptEnums(source.fetchEnums());
            applier.commitBatch();
            try {
                selectRecopiedTables(schema);
                recopier.recopyTables(source, mirror, schema, applier);
                mirror.execute("SET lockstep.wait_timeout = '30s'");
                for (Connection each : List.of(mirror.connection(), source.connection())) {
                    each.setNetworkTimeout(Runnable::run, (int) NETWORK_TIMEOUT.toMillis());
                }
                printPosition(schema, applier);
                Source.Schema adopted = null;
                while (true) {
                    Source.Schema current = source.fetchSchema(excludedNames);
                    if ((!current.equals(adopted) || schema.differsFrom(current))
                            && tryAdoptSchema(source, mirror, schema, applier, current)) {
                        adopted = current;
                    }
                    isRetrying &= !current.equals(adopted);
                    Stopwatch sinceCheck = Stopwatch.createStarted();
                    while (sinceCheck.elapsed().compareTo(SCHEMA_CHECK_INTERVAL) < 0) {
                        applier.applyBatch(Applier.NO_LIMIT);
                    }
                }
            } finally {
                appliedLsn = applier.committedLsn();
            }
        }
    }

    /** PostgreSQL does not replicate DDL, so this applies the stream up to a position at which the schema is known to be {@code current}. */
    private boolean tryAdoptSchema(
            Source source, Mirror mirror, FollowedSchema schema, Applier applier, Source.Schema current)
            throws SQLException, InterruptedException {
        schema.adoptEnums(current.enums());
        applier.commitBatch();
        if (schema.differsFrom(current)) {
            applier.applyUntil(source.writeMarker());
            if (!source.fetchSchema(excludedNames).equals(current)) {
                return false;
            }
            schema.adoptTables(current);
            applier.commitBatch();
        }
        Catalog catalog = mirror.fetchCatalog();
        List<SourceTable> newTables = new ArrayList<>();
        for (SourceTable table : current.tables().values()) {
            if (!schema.tables().containsKey(table.oid())) {
                findObstacle(catalog, table)
                        .ifPresentOrElse(
                                obstacle -> printNotice("table " + obstacle + ", so it is not followed"),
                                () -> newTables.add(table));
            }
        }
        if (!newTables.isEmpty()) {
            Set<Long> oids = copier.publishTables(source, newTables);
            try (SourceSnapshot snapshot = SourceSnapshot.create(source, /* isTemporary= */ true)) {
                List<SourceTable> copies = copier.copyTables(snapshot, oids, mirror);
                applier.applyUntil(snapshot.getLsn());
                schema.addCopiedTables(copies);
                applier.commitBatch();
            }
            printPosition(schema, applier);
        }
        return true;
    }

    private void selectRecopiedTables(FollowedSchema schema) throws CannotFollowException {
        for (String name : recopiedNames) {
            recopier.addStaleTable(schema.tables().values().stream()
                    .filter(table -> table.matchesAny(List.of(name)))
                    .findFirst()
                    .orElseThrow(() -> new CannotFollowException("--recopy-table " + name + " names no followed table"))
                    .oid());
        }
        recopiedNames.clear();
    }

    private static void printPosition(FollowedSchema schema, Applier applier) {
        System.out.printf(
                "following %d tables from LSN %s%n", schema.tables().size(), Sql.formatLsn(applier.committedLsn()));
    }

    private void printNotice(String message) {
        if (printedNotices.add(message)) {
            System.err.println(message);
        }
    }
}
