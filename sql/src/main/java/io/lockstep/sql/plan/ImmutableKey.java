package io.lockstep.sql.plan;

import io.lockstep.sql.SqlError;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.SqlState;
import io.lockstep.sql.catalog.Catalog;
import io.lockstep.sql.catalog.ForeignKey;
import io.lockstep.sql.catalog.Table;
import java.util.List;

/**
 * The key columns of a table that a shard refuses to change, and the {@code error} for a change. That is the shard key, or
 * the whole primary key if other shards may reference it.
 */
public record ImmutableKey(List<Integer> columns, SqlError error) {
    public static final SqlError SHARD_KEY_CHANGE = SqlException.createSecondShardKeyError()
            .withHint(
                    "To change a shard key, use UPDATE ... WHERE key = value on a table that no foreign key references,"
                            + " with a lockstep.atomicity other than 'single_key'. Otherwise insert the new row and delete the old one.")
            .error();

    public static ImmutableKey of(Catalog catalog, Table table) {
        for (Table child : catalog.listReferencingTables(table.id())) {
            for (ForeignKey key : child.foreignKeys()) {
                if (key.parentTableId() == table.id() && !key.isLocal(child)) {
                    return new ImmutableKey(table.primaryKey(), createReferenceError(table, key, child));
                }
            }
        }
        return new ImmutableKey(List.of(table.getShardKeyColumn()), SHARD_KEY_CHANGE);
    }

    public static SqlError createReferenceError(Table parent, ForeignKey key, Table child) {
        return new SqlError(
                        SqlState.FEATURE_NOT_SUPPORTED,
                        "cannot delete a row or change a key of table \"%s\": constraint \"%s\" on table \"%s\" references it across shards"
                                .formatted(parent.name(), key.name(), child.name()))
                .withHint("Mark the row as deleted in a column, or drop the constraint.");
    }
}
