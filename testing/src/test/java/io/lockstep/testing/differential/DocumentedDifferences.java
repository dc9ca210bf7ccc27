package io.lockstep.testing.differential;

import com.google.common.collect.Sets;
import io.lockstep.sql.SqlState;
import io.lockstep.testing.differential.RandomStatement.Write;
import io.lockstep.testing.differential.ReferenceDatabase.RowWrite;
import io.lockstep.testing.differential.Relation.ForeignKey;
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
    private final boolean isBlock;
    private final Set<String> usedShardKeys = new HashSet<>();
    private final Set<String> writtenTables = new HashSet<>();

    private final Set<SchemaChange.Kind> schemaChanges = EnumSet.noneOf(SchemaChange.Kind.class);
    private Locks locks = new Locks(Set.of(), Set.of());
    private boolean hasRowAccessAfterSchemaChange;
    private boolean hasBulkWrite;
    private boolean hasUnknownRows;

    /** The shard key values that the transaction certainly locks, and those that it may lock. */
    record Locks(Set<String> certain, Set<String> possible) {}

    DocumentedDifferences(Atomicity atomicity, int bulkRowCount, boolean isBlock) {
        this.isBlock = isBlock;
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

        usedShardKeys.addAll(keys);
        locks = new Locks(certain, Set.copyOf(Sets.union(locks.possible, keys)));
        boolean returnsRows =
                statement.writes().size() == 1 && statement.request().template().contains(" RETURNING ");
        hasBulkWrite |= atomicity == Atomicity.PER_KEY
                && !isBlock
                && statement.writes().size() == 1
                && !returnsRows
                && (!isComplete || Math.max(rows.size(), keys.size()) >= bulkRowCount);
    }

    void recordSchemaChange(SchemaChange change) {
        schemaChanges.add(change.kind());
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

    boolean mayHaveLostSavepoints() {
        return hasRowAccessAfterSchemaChange;
    }

    boolean allowsPartialCommit() {
        return hasBulkWrite;
    }

    /** Returns the manual's reason to refuse {@code statement} with {@code sqlState}. */
    Optional<String> findRefusalReason(String sqlState, RandomStatement statement) {
        if (statement.writes().stream().anyMatch(write -> write.refusals().contains(sqlState))) {
            return Optional.of("unsupported change of a shard key");
        }
        return switch (sqlState) {
            case SqlState.INVALID_TRANSACTION_STATE ->
                giveReasonIf(
                        atomicity == Atomicity.SINGLE_KEY
                                && (hasUnknownRows || locks.possible.size() > 1 || hasGlobalConstraints(statement)),
                        "second shard key value");
            case SqlState.FOREIGN_KEY_VIOLATION ->
                giveReasonIf(
                        hasBulkWrite && statement.writes().stream().anyMatch(this::hasUncommittedParent),
                        "parent in another batch of a bulk write");
            case SqlState.ACTIVE_SQL_TRANSACTION ->
                giveReasonIf(schemaChanges.contains(SchemaChange.Kind.IRREVERSIBLE), "row access after DDL");
            default -> Optional.empty();
        };
    }

    /** Returns whether {@code statement} may have two errors, and SQL leaves open which one it meets first. */
    boolean allowsEitherError(
            String lockstepState, String postgresState, RandomStatement statement, List<RowWrite> rows) {
        // A shard checks a row's foreign keys before the gateway claims its entries in a global index.
        if (hasGlobalConstraints(statement)
                && lockstepState.equals(SqlState.FOREIGN_KEY_VIOLATION)
                && postgresState.equals(SqlState.UNIQUE_VIOLATION)) {
            return true;
        }
        if ((rows.size() < 2 && !hasUnknownRows)
                || !Stream.of(lockstepState, postgresState).allMatch(state -> state.matches("2[123]..."))) {
            return false;
        }
        boolean hasRowOrder = statement.writes().stream()
                        .allMatch(write -> write.hasRowOrder()
                                && !write.hasGlobalConstraints()
                                && write.table().foreignKeys().stream().noneMatch(ForeignKey::isCrossShard))
                && rows.stream().map(RowWrite::getShardKeys).distinct().count() == 1;
        return !hasRowOrder
                || hasBulkWrite
                || hasUnknownRows
                || !lockstepState.startsWith("23")
                || !postgresState.startsWith("23");
    }

    private static boolean hasGlobalConstraints(RandomStatement statement) {
        return statement.writes().stream().anyMatch(Write::hasGlobalConstraints);
    }

    private boolean hasUncommittedParent(Write write) {
        return write.table().foreignKeys().stream()
                .anyMatch(key -> key.isCrossShard() && writtenTables.contains(key.parentName()));
    }

    private static Optional<String> giveReasonIf(boolean isApplicable, String reason) {
        return isApplicable ? Optional.of(reason) : Optional.empty();
    }
}
