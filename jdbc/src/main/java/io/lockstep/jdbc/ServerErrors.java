package io.lockstep.jdbc;

import java.sql.SQLException;
import java.util.Optional;
import org.postgresql.util.PSQLException;
import org.postgresql.util.ServerErrorMessage;

/** Finds the fields of a node's error. The message of pgjdbc's exception depends on the locale and the connection's properties. */
final class ServerErrors {
    private ServerErrors() {}

    /** Returns the last error in the chain of {@code failure}, unless pgjdbc itself has raised that. */
    static Optional<ServerErrorMessage> findLastError(SQLException failure) {
        SQLException last = failure;
        while (last.getNextException() != null) {
            last = last.getNextException();
        }
        return last instanceof PSQLException error
                ? Optional.ofNullable(error.getServerErrorMessage())
                : Optional.empty();
    }
}
