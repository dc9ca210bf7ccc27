package io.lockstep.sql.syntax;

import io.lockstep.sql.catalog.ForeignKey;
import io.lockstep.sql.catalog.TableColumn;
import io.lockstep.sql.type.SqlType;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One step of ALTER TABLE. CREATE TABLE is a series of these, and a column's constraints are steps of their own. */
public sealed interface TableAction {
    record AddColumn(String column, SqlType type, boolean ifNotExists, List<TableAction> constraints)
            implements TableAction {}

    record DropColumn(String column, boolean ifExists, boolean isCascade) implements TableAction {}

    record RenameColumn(String column, String newName) implements TableAction {}

    record SetType(String column, SqlType type) implements TableAction {}

    record SetNotNull(String column, boolean isNotNull) implements TableAction {}

    record SetDefault(String column, @Nullable SourceTerm value) implements TableAction {}

    record AddIdentity(String column, TableColumn.Identity identity, SequenceOptions options) implements TableAction {}

    record AddPrimaryKey(@Nullable String name, List<String> columns) implements TableAction {}

    record AddUnique(@Nullable String name, List<String> columns, ForeignKey.Deferral deferral)
            implements TableAction {}

    record AddCheck(@Nullable String name, SourceTerm condition) implements TableAction {}

    /** Empty {@code parentColumns} mean the parent's primary key. */
    record AddForeignKey(
            @Nullable String name,
            List<String> columns,
            RelationName parent,
            List<String> parentColumns,
            ForeignKey.Action onDelete,
            ForeignKey.Action onUpdate,
            ForeignKey.Deferral deferral)
            implements TableAction {}

    record SetFollowed(boolean isFollowed) implements TableAction {}

    record DropConstraint(String name, boolean ifExists) implements TableAction {}
}
