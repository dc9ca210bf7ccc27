package io.lockstep.sql.plan;

import io.lockstep.sql.type.SqlType;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A command that concerns only the session, and so needs no catalog. */
public sealed interface SessionCommand extends Command {
    /** READ UNCOMMITTED is parsed as READ COMMITTED. */
    enum Isolation {
        READ_COMMITTED,
        REPEATABLE_READ,
        SERIALIZABLE
    }

    /** Transaction modes; null where the statement names none. */
    record TransactionModes(
            @Nullable Isolation isolation, @Nullable Boolean isReadOnly) {}

    record Begin(TransactionModes modes) implements SessionCommand {}

    record Commit() implements SessionCommand {}

    record Rollback() implements SessionCommand {}

    record Savepoint(String name) implements SessionCommand {}

    record ReleaseSavepoint(String name) implements SessionCommand {}

    record RollbackToSavepoint(String name) implements SessionCommand {}

    /** SET TRANSACTION or, if {@code isSessionDefault}, SET SESSION CHARACTERISTICS AS TRANSACTION. */
    record SetTransaction(TransactionModes modes, boolean isSessionDefault) implements SessionCommand {}

    /**
     * SET, or RESET if {@code value} is null. The name is in lower case, with special spellings resolved:
     * {@code timezone}, {@code role}, {@code session_authorization}, {@code client_encoding}, {@code search_path}.
     */
    record SetSetting(String name, @Nullable String value, boolean isLocal) implements SessionCommand {}

    /** SET CONSTRAINTS. No {@code names} mean ALL. */
    record SetConstraints(List<Name> names, boolean isDeferred) implements SessionCommand {
        public record Name(@Nullable String schema, String localName) {}
    }

    record ResetAll() implements SessionCommand {}

    /** SHOW, with names as in {@link SetSetting}, or {@code all}. */
    record Show(String name) implements SessionCommand {}

    /** PREPARE of the statement {@code sql}. */
    record Prepare(String name, List<SqlType> parameterTypes, String sql) implements SessionCommand {}

    /** DEALLOCATE; a null name means ALL. */
    record Deallocate(@Nullable String name) implements SessionCommand {}

    /** LOCK TABLE in ACCESS SHARE mode, which a snapshot replaces: its relations stay readable whatever others change. */
    record HoldSnapshot() implements SessionCommand {}

    record DiscardAll() implements SessionCommand {}

    /** FETCH or MOVE forward; ALL is {@link Long#MAX_VALUE} rows. */
    record Fetch(String cursorName, long rowCount, boolean isMove) implements SessionCommand {}

    /** CLOSE; a null name means ALL. */
    record CloseCursor(@Nullable String name) implements SessionCommand {}
}
