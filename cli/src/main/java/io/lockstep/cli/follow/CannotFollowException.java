package io.lockstep.cli.follow;

import io.lockstep.sql.SqlState;
import java.sql.SQLException;

/** A state of the source or the cluster that needs an operator. */
final class CannotFollowException extends SQLException {
    CannotFollowException(String message) {
        super(message, SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE);
    }

    static CannotFollowException forTable(SourceTable table, String reason) {
        return new CannotFollowException("""
                table %1$s %2$s. To copy it again, run this in Lockstep and start the command again:
                  ALTER TABLE %1$s SET (followed = false); DROP TABLE %1$s CASCADE;""".formatted(table.formatName(), reason));
    }
}
