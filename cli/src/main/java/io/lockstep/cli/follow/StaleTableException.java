package io.lockstep.cli.follow;

import io.lockstep.sql.SqlState;
import java.sql.SQLException;

/** The stream cannot bring a table to the state of the source, so it needs a new copy. */
final class StaleTableException extends SQLException {
    private final long oid;

    StaleTableException(SourceTable table, String reason) {
        super("table " + table.formatName() + " " + reason, SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE);
        oid = table.oid();
    }

    long getOid() {
        return oid;
    }
}
