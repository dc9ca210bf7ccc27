package io.lockstep.cli.follow;

import io.lockstep.sql.SqlState;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.Collectors;

/** A state of the source or the cluster that needs an operator. */
final class CannotFollowException extends SQLException {
    CannotFollowException(String message) {
        super(message, SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE);
    }

    /** {@code reason} is the predicate of a sentence. */
    static CannotFollowException forTables(List<SourceTable> tables, String reason) {
        return new CannotFollowException(
                "table %s %s\nTo continue without the present rows and views, run this in Lockstep and start the command again:%s"
                        .formatted(
                                tables.stream().map(SourceTable::formatName).collect(Collectors.joining(" or ")),
                                reason,
                                tables.stream()
                                        .map(table ->
                                                "\n  ALTER TABLE %1$s SET (followed = false); DROP TABLE %1$s CASCADE;"
                                                        .formatted(table.formatName()))
                                        .collect(Collectors.joining())));
    }
}
