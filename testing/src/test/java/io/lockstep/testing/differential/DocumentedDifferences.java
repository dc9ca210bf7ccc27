package io.lockstep.testing.differential;

import com.google.common.collect.Sets;
import io.lockstep.sql.SqlState;
import io.lockstep.testing.differential.RandomStatement.Write;
import io.lockstep.testing.differential.ReferenceDatabase.RowWrite;
import io.lockstep.testing.differential.Relation.ForeignKey;
import java.util.Collections;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Follows one transaction, and decides whether the manual allows Lockstep to differ from PostgreSQL in it. Its inputs
 * come from the statement generators and from PostgreSQL, never from Lockstep.
 */
final class DocumentedDifferences {
    private final Atomicity atomicity;
    private final int bulkRowCount;
    private final Set<String> usedShardKeys = new HashSet<>();
    private final Set<String> writtenTables = new HashSet<>();
    private final Set<String> moveSources = new HashSet<>();
    private final Set<String> moveDestinations = new HashSet<>();
    private final Set<SchemaChange.Kind> schemaChanges = EnumSet.noneOf(SchemaChange.Kind.class);
    private Locks locks = new Locks(Set.of(), Set.of());
    private boolean hasRowAccessAfterSchemaChange;
    private boolean hasBulkWrite;
    private boolean hasUnknownRows;
    private boolean hasSchemaChangeAfterWrite;

    /** The shard key values that the transaction certainly locks, and those that it may lock. */
    record Locks(Set<String> certain, Set<String> possible) {}

    DocumentedDifferences(Atomicity atomicity, int bulkRowCount) {
        this.atomicity = atomicity;
        this.bulkRowCount = bulkRowCount;
    }

    /** {@code isComplete} is false if a failing expression kept PostgreSQL from reporting all rows of {@code statement}. */
    void recordStatement(RandomStatement statement, List<RowWrite> rows, boolean isComplete) {
        hasRowAccessAfterSchemaChange |= hasSchemaChanges();
        if (statement.writes().isEmpty()) {
            return;
        }
        hasUnknownRows |= !isComplete;
        Set<String> keys = rows.stream()
                .flatMap(row -> row.getShardKeys().stream())
                .collect(Collectors.toCollection(HashSet::new));
        Set<String> certain = Set.copyOf(Sets.union(locks.certain, keys));
        for (Write write : statement.writes()) {
            keys.addAll(write.namedShardKeys());
            writtenTables.add(write.table().name());
        }
        for (RowWrite row : rows) {
            if (row.getShardKeys().size() > 1) {
                moveSources.add(row.oldRow().get("k0").asText());
                moveDestinations.add(row.newRow().get("k0").asText());
            }
        }
        usedShardKeys.addAll(keys);
        locks = new Locks(certain, Set.copyOf(Sets.union(locks.possible, keys)));
        boolean returnsRows =
                statement.writes().size() == 1 && statement.request().template().contains(" RETURNING ");
        hasBulkWrite |= atomicity == Atomicity.PER_KEY
                && !returnsRows
                && (!isComplete || Math.max(rows.size(), keys.size()) >= bulkRowCount);
    }

    void recordSchemaChange(SchemaChange change) {
        schemaChanges.add(change.kind());
        hasSchemaChangeAfterWrite |= hasWrites();
    }

    Locks getLocks() {
        return locks;
    }

    void restoreLocks(Locks savedLocks) {
        locks = savedLocks;
    }

    boolean hasWrites() {
        return !writtenTables.isEmpty();
    }

    boolean hasSchemaChanges() {
        return !schemaChanges.isEmpty();
    }

    boolean mayHaveWrittenUnder(String shardKey) {
        return hasUnknownRows || usedShardKeys.contains(shardKey);
    }

    boolean requiresRefusal() {
        return atomicity == Atomicity.SINGLE_KEY && locks.certain.size() > 1;
    }

    /** Returns whether rows may have committed before the end of the transaction. */
    private boolean allowsEarlyCommit() {
        return hasBulkWrite || (atomicity == Atomicity.PER_KEY && hasSchemaChangeAfterWrite);
    }

    /** Returns whether a partial commit consists of whole shard key values, which PostgreSQL can write without the others. */
    boolean isRepeatableByShardKey() {
        return !allowsEarlyCommit() && !hasUnknownRows;
    }

    boolean mayHaveLostSavepoints() {
        return allowsEarlyCommit() || hasRowAccessAfterSchemaChange;
    }

    boolean allowsPartialCommit(boolean hasAttemptedCommit) {
        return allowsEarlyCommit()
                || (hasAttemptedCommit
                        && atomicity == Atomicity.PER_KEY
                        && (hasUnknownRows || usedShardKeys.size() > 1));
    }

    /** Returns the manual's reason to refuse {@code statement} with {@code sqlState}. */
    Optional<String> findRefusalReason(String sqlState, RandomStatement statement) {
        if (statement.writes().stream().anyMatch(write -> write.refusals().contains(sqlState))) {
            return Optional.of("unsupported deletion or change of a key");
        }
        return switch (sqlState) {
            case SqlState.INVALID_TRANSACTION_STATE ->
                atomicity == Atomicity.SINGLE_KEY
                        ? giveReasonIf(hasUnknownRows || locks.possible.size() > 1, "second shard key value")
                        : giveReasonIf(
                                !Collections.disjoint(moveSources, moveDestinations),
                                "rows move both to and from a value");
            case SqlState.FOREIGN_KEY_VIOLATION ->
                giveReasonIf(
                        atomicity == Atomicity.PER_KEY
                                && statement.writes().stream().anyMatch(this::hasUncommittedParent),
                        "uncommitted parent under another value");

            case SqlState.ACTIVE_SQL_TRANSACTION ->
                giveReasonIf(
                        schemaChanges.contains(SchemaChange.Kind.IRREVERSIBLE)
                                || (atomicity == Atomicity.SINGLE_KEY && hasSchemaChangeAfterWrite)
                                || (schemaChanges.contains(SchemaChange.Kind.PROVISIONAL) && allowsEarlyCommit()),
                        "row access after DDL");
            default -> Optional.empty();
        };
    }

    /** Returns whether {@code statement} may have two errors, and SQL leaves open which one it meets first. */
    boolean allowsEitherError(String firstState, String secondState, RandomStatement statement, List<RowWrite> rows) {
        if ((rows.size() < 2 && !hasUnknownRows)
                || !Stream.of(firstState, secondState).allMatch(state -> state.matches("2[123]..."))) {
            return false;
        }
        boolean hasRowOrder = statement.writes().stream()
                        .allMatch(write -> write.hasRowOrder()
                                && write.table().foreignKeys().stream().noneMatch(ForeignKey::isCrossShard))
                && rows.stream().map(RowWrite::getShardKeys).distinct().count() == 1;
        return !hasRowOrder
                || hasBulkWrite
                || hasUnknownRows
                || !firstState.startsWith("23")
                || !secondState.startsWith("23");
    }

    private boolean hasUncommittedParent(Write write) {
        return write.table().foreignKeys().stream()
                .anyMatch(key -> key.isCrossShard() && writtenTables.contains(key.parentName()));
    }

    private static Optional<String> giveReasonIf(boolean isApplicable, String reason) {
        return isApplicable ? Optional.of(reason) : Optional.empty();
    }
}
