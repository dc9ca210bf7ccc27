package io.lockstep.sql.catalog;

import io.lockstep.sql.SqlError;
import io.lockstep.sql.SqlState;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * A change that {@link Catalog#apply} validates and applies. It may have been bound under an older version. A created
 * object gets the id {@link Catalog#nextId()} of the catalog that the change is applied to.
 */
public sealed interface CatalogChange {
    /** A foreign key with an unassigned parent id references the new table, which owns {@code sequences}. */
    record CreateTable(Table table, List<Sequence> sequences) implements CatalogChange {}

    /** Replaces a definition. Fails with 40001 unless {@code table.revision()} is still the current revision. */
    record AlterTable(Table table, List<Sequence> newSequences) implements CatalogChange {}

    /** Empties a table. {@code newStorageId} comes from {@link Catalog#reserveIds}, or is unassigned. */
    record TruncateTable(int tableId, int newStorageId) implements CatalogChange {}

    record CreateView(View view) implements CatalogChange {}

    /** Replaces the definition of the view {@code view.id()}. Its existing columns must keep their names and types. */
    record ReplaceView(View view) implements CatalogChange {}

    /** Creates a dataflow-maintained index. A local index is added by {@link AlterTable}. */
    record CreateIndex(Index index) implements CatalogChange {}

    record CreateSequence(Sequence sequence) implements CatalogChange {}

    /** Replaces the definition of a sequence, which keeps its counter. */
    record ReplaceSequence(Sequence sequence) implements CatalogChange {}

    /** Gives a sequence an unused counter. */
    record RestartSequence(int sequenceId) implements CatalogChange {}

    record CreateSchema(String schemaName) implements CatalogChange {}

    /** Fails if the schema has been dropped, which would leave the other changes of a batch to create objects in {@code public}. */
    record RequireSchema(String schemaName) implements CatalogChange {}

    record CreateEnum(Declaration.EnumType type) implements CatalogChange {}

    /** See {@link Declaration.EnumType#addLabel}. */
    record AddEnumLabel(int typeId, String label, @Nullable String neighbor, boolean isBefore)
            implements CatalogChange {}

    /** Replaces the comment on the same object. An empty text removes it. */
    record SetComment(Declaration.Comment comment) implements CatalogChange {}

    /** Like {@link SetUserDefault}, for the sessions of all users. */
    record SetDatabaseDefault(
            @Nullable String parameterName, @Nullable String value) implements CatalogChange {}

    /** Renames a view, a dataflow-maintained index or a sequence. */
    record Rename(int id, String newName) implements CatalogChange {}

    /** Drops a table, view, dataflow-maintained index, sequence, enum or schema, with the indexes, sequences and comments that it owns. */
    record Drop(int id) implements CatalogChange {}

    /** A change that no rollback undoes, so a transaction applies it only when it commits. */
    sealed interface UserChange extends CatalogChange {}

    record CreateUser(String name, String scramVerifier, Privilege privilege) implements UserChange {}

    /** Changes the attributes that are not null. */
    record AlterUser(
            String name,
            @Nullable String scramVerifier,
            @Nullable Privilege privilege) implements UserChange {}

    record DropUser(String name) implements UserChange {}

    record ChangeGrants(List<String> userNames, List<Grant> grants, boolean isRevoke) implements UserChange {}

    /** Sets a default of a user's sessions. A null {@code value} removes it, and a null {@code parameterName} all of them. */
    record SetUserDefault(
            String userName,
            @Nullable String parameterName,
            @Nullable String value) implements UserChange {}

    /** Also identifies the owner of a {@link Batch} that it is part of, whose own locks then do not conflict with the batch. */
    record LockTables(TableLock lock) implements CatalogChange {}

    record UnlockTables(UUID ownerId) implements CatalogChange {}

    /**
     * Applies {@code change} and records its undo in the lock of its transaction, which {@code lock} identifies. Unless
     * {@code isFirst}, that lock must exist. Changes of users are not undone, so they belong in the commit point.
     *
     * @param commitsEarlierChanges whether the transaction's earlier changes become permanent, although their locks remain.
     *     Only the logs of released versions have it
     */
    record Provisional(TableLock lock, boolean isFirst, CatalogChange change, boolean commitsEarlierChanges)
            implements CatalogChange {
        public static final SqlError REVERTED = new SqlError(
                SqlState.SERIALIZATION_FAILURE,
                "the transaction's schema changes cannot commit, because one of them failed or this node was unreachable");

        public Provisional(TableLock lock, boolean isFirst, CatalogChange change) {
            this(lock, isFirst, change, /* commitsEarlierChanges= */ false);
        }
    }

    /**
     * Sets the commit point of the provisional changes of {@code ownerId}. From then on, the controller accepts no
     * {@link RevertProvisional} of them without having asked that point.
     *
     * @param commitPoint null once the controller knows that the transaction can no longer commit
     */
    record PrepareProvisional(UUID ownerId, TableLock.@Nullable CommitPoint commitPoint) implements CatalogChange {}

    /** Makes the provisional changes of {@code ownerId} permanent. Fails if they have been reverted. */
    record ConfirmProvisional(UUID ownerId) implements CatalogChange {}

    /** Undoes the provisional changes of {@code ownerId}, if there are any. */
    record RevertProvisional(UUID ownerId) implements CatalogChange {}

    /** Takes back a change of a gateway of feature version 1. No {@link TableLock#pinnedIds} hold it up, because a rollback must not fail. */
    record Undo(List<CatalogChange> changes) implements CatalogChange {}

    /** Adds the missing users of a backup, and its relations under their saved ids. A table that exists keeps its rows. */
    record Restore(Catalog saved) implements CatalogChange {
        /** Returns the text before the encoded catalog, by which a command shows that it knows {@code featureVersion}. */
        public static String formatPrefix(int featureVersion) {
            return featureVersion + ":";
        }
    }

    /** Only in stored builds of earlier releases. Raises the {@link FeatureVersion}, and replaces the definitions that bind differently under it. */
    record Upgrade(int featureVersion, List<Table> tables, List<View> views) implements CatalogChange {}

    /** Fails with 40001 unless the catalog still has the version under which the other changes of a batch were bound. */
    record RequireFeatureVersion(int featureVersion) implements CatalogChange {}

    /** Several changes in one version. Dependencies are validated after the last. */
    record Batch(List<CatalogChange> changes) implements CatalogChange {}
}
