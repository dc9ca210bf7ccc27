package io.lockstep.gateway.session;

import io.lockstep.gateway.settings.Setting;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.SqlState;
import io.lockstep.sql.catalog.Catalog;
import io.lockstep.sql.catalog.CatalogChange;
import io.lockstep.sql.catalog.Index;
import io.lockstep.sql.catalog.Privilege;
import io.lockstep.sql.catalog.Table;
import java.util.List;

/** Keeps the tables that mirror a PostgreSQL server from being changed by any session but the follower's. */
public final class FollowedTables {
    private FollowedTables() {}

    /** Throws unless {@code session} may change the rows or the definition of {@code table}. */
    public static void checkChange(Session session, Table table) {
        if (table.isFollowed()
                && !(session.settings().get(Setting.FOLLOWER).equals("on") && session.hasPrivilege(Privilege.ADMIN))) {
            throw new SqlException(
                            SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                            "cannot change table \"" + table.name() + "\" because it follows a PostgreSQL server")
                    .withHint("Change it there, or end following with lockstep follow cutover.");
        }
    }

    /** Allows only what cannot make a followed table differ from its source, and {@code SET (followed = false)}. */
    public static void checkSchemaChange(Session session, Catalog catalog, CatalogChange change) {
        switch (change) {
            case CatalogChange.Batch batch ->
                batch.changes().forEach(step -> checkSchemaChange(session, catalog, step));
            case CatalogChange.TruncateTable truncate -> checkChange(session, catalog.getTable(truncate.tableId()));
            case CatalogChange.Drop(int id)
            when catalog.findRelation(id) instanceof Table table -> checkChange(session, table);
            case CatalogChange.AlterTable(Table altered, var _)
            when altered.isFollowed()
                    && catalog.findRelation(altered.id()) instanceof Table table
                    && !describeWithoutPlainIndexes(altered).equals(describeWithoutPlainIndexes(table)) ->
                checkChange(session, table);
            default -> {}
        }
    }

    private static List<Object> describeWithoutPlainIndexes(Table table) {
        return List.of(
                table.name(),
                table.columns(),
                table.checks(),
                table.foreignKeys(),
                table.localIndexes().stream().filter(Index::isUnique).toList());
    }
}
