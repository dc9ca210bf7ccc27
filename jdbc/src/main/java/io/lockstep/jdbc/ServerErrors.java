package io.lockstep.jdbc;

import java.sql.BatchUpdateException;
import java.sql.SQLException;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.postgresql.util.PSQLException;
import org.postgresql.util.ServerErrorMessage;

/** Finds the fields of a node's error. The message of pgjdbc's exception depends on the locale and the connection's properties. */
final class ServerErrors {
    private ServerErrors() {}

    /** Returns at least one error. A batch of simple queries has one for each failed statement, and the SQLSTATE of the first. */
    static Stream<SQLException> streamErrors(SQLException failure) {
        boolean isWrapper = failure instanceof BatchUpdateException && failure.getNextException() != null;
        return Stream.iterate(failure, Objects::nonNull, SQLException::getNextException)
                .skip(isWrapper ? 1 : 0);
    }

    /** Returns an empty string if {@code error} lacks the field, or pgjdbc itself has raised it. */
    static String getField(SQLException error, Function<ServerErrorMessage, @Nullable String> field) {
        ServerErrorMessage fields = error instanceof PSQLException psqlError ? psqlError.getServerErrorMessage() : null;
        return fields == null ? "" : Objects.requireNonNullElse(field.apply(fields), "");
    }
}
