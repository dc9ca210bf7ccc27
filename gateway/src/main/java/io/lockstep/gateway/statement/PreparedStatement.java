package io.lockstep.gateway.statement;

import io.lockstep.gateway.session.Session;
import io.lockstep.gateway.session.Transaction;
import io.lockstep.pgwire.BackendMessages;
import io.lockstep.pgwire.FormatCodes;
import io.lockstep.runtime.async.LoopFuture;
import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.catalog.Catalog;
import io.lockstep.sql.plan.Command;
import io.lockstep.sql.plan.ResultColumn;
import io.lockstep.sql.plan.SessionCommand;
import io.lockstep.sql.type.SqlType;
import io.lockstep.sql.type.TypeKind;
import java.time.ZoneId;
import java.util.List;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** A statement as one client has prepared it. Its parameter types and result columns stay fixed across schema changes. */
public final class PreparedStatement {
    private static final int MAX_NARROW_PADDING = 256;

    private final ParsedStatement parsed;
    private final @Nullable List<ResultColumn> columns;
    private final boolean usesOnlyPackedParameters;
    private final boolean hasWidePadding;

    /** Differs from {@link #parsed} once a schema change would give the parameters other types than the client knows. */
    private ParsedStatement typed;

    private CompiledStatement compiled;
    private FormatCodes lastFormats = FormatCodes.TEXT;
    private boolean mayClientKnowColumns;

    PreparedStatement(ParsedStatement parsed, CompiledStatement compiled, @Nullable List<ResultColumn> columns) {
        this.parsed = parsed;
        this.typed = parsed;
        this.compiled = compiled;
        this.columns = columns;
        this.hasWidePadding = hasWidePadding(columns());
        this.usesOnlyPackedParameters = compiled.command() instanceof Command.Write write && write.source() == null;
    }

    public List<SqlType> parameterTypes() {
        return compiled.bound().parameterTypes();
    }

    /** Returns whether this is equivalent to the statement that has a literal for each parameter. */
    public boolean treatsParametersAsLiterals() {
        return compiled.bound().treatsParametersAsLiterals();
    }

    public boolean returnsRows() {
        return columns != null;
    }

    public List<ResultColumn> columns() {
        return columns == null ? List.of() : columns;
    }

    /** Writes RowDescription or NoData. */
    public void describeResult(ByteWriter out, FormatCodes formats) {
        if (columns == null) {
            BackendMessages.writeNoData(out);
        } else if (compiled.bound().columns() == null) {
            BackendMessages.writeRowDescription(out, columns, formats);
        } else {
            compiled.writeRowDescription(out, formats);
        }
    }

    /** Records that the client may rely on the result columns beyond one portal's description. */
    public void markColumnsKnown() {
        mayClientKnowColumns = true;
    }

    boolean mayClientKnowColumns() {
        return mayClientKnowColumns;
    }

    /** Throws if {@code transaction} has failed and this statement does not end that state. */
    void checkTransactionState(Session session) {
        Command command = compiled.command();
        if (session.coordinator().isFailed()
                && !(command instanceof SessionCommand.Commit
                        || command instanceof SessionCommand.Rollback
                        || command instanceof SessionCommand.RollbackToSavepoint)) {
            throw new SqlException(Transaction.FAILED);
        }
    }

    /** Returns whether a result value can be far longer than its stored form, which lacks the padding of {@code char(n)}. */
    boolean hasWidePadding() {
        return hasWidePadding;
    }

    private static boolean hasWidePadding(List<ResultColumn> resultColumns) {
        for (ResultColumn column : resultColumns) {
            if (column.type().kind() == TypeKind.BPCHAR && column.type().getPublicTypmod() > MAX_NARROW_PADDING) {
                return true;
            }
        }
        return false;
    }

    boolean usesOnlyPackedParameters() {
        return usesOnlyPackedParameters;
    }

    /** Returns the result formats of the last Bind, which the next one usually repeats. */
    FormatCodes getLastFormats() {
        return lastFormats;
    }

    void setLastFormats(FormatCodes formats) {
        lastFormats = formats;
    }

    BiConsumer<ByteWriter, Object[]> createRowEncoder(FormatCodes formats, ZoneId timeZone) {
        return (output, row) -> BackendMessages.writeDataRow(output, row, columns(), formats, timeZone);
    }

    ParsedStatement parsed() {
        return parsed;
    }

    /** Returns the last compilation, which may be outdated. */
    CompiledStatement compiled() {
        return compiled;
    }

    /** Returns the result of {@link #recompile} if it is cached and has the same interface. */
    @Nullable
    CompiledStatement findCompiled(Session session, Catalog catalog) {
        CompiledStatement current = typed.findCompiled(session, catalog);
        if (current == null || !(current.equals(compiled) || hasSameInterface(current))) {
            return null;
        }
        compiled = current;
        return current;
    }

    LoopFuture<CompiledStatement> recompile(Session session, Catalog catalog) {
        return compileWithSameParameterTypes(session, catalog).thenApply(this::adoptCompiled);
    }

    /** Returns a copy that has the result columns of {@code catalog}. */
    LoopFuture<PreparedStatement> prepareAgain(Session session, Catalog catalog) {
        return compileWithSameParameterTypes(session, catalog).thenApply(current -> {
            if (!hasSameParameterTypes(current)) {
                throw new SqlException(BackendMessages.CHANGED_RESULT_TYPE);
            }
            return new PreparedStatement(parsed, current, current.bound().columns());
        });
    }

    private LoopFuture<CompiledStatement> compileWithSameParameterTypes(Session session, Catalog catalog) {
        return typed.compile(session, catalog).thenCompose(current -> {
            if (hasSameParameterTypes(current)) {
                return LoopFuture.completedFuture(current);
            }
            typed = new ParsedStatement(parsed, parameterTypes(), /* expandsViews= */ false);
            return typed.compile(session, catalog);
        });
    }

    /** Returns a compilation for one execution, which computes the views that it reads from their tables. */
    LoopFuture<CompiledStatement> compileWithExpandedViews(Session session, Catalog catalog) {
        return new ParsedStatement(parsed, parameterTypes(), /* expandsViews= */ true)
                .compile(session, catalog)
                .thenApply(this::checkSameInterface);
    }

    private boolean hasSameParameterTypes(CompiledStatement other) {
        return other.equals(compiled) || other.bound().parameterTypes().equals(parameterTypes());
    }

    private CompiledStatement adoptCompiled(CompiledStatement current) {
        if (!current.equals(compiled)) {
            compiled = checkSameInterface(current);
        }
        return current;
    }

    private boolean hasSameInterface(CompiledStatement other) {
        return ResultColumn.haveEqualNamesAndTypes(
                        other.bound().columns(), compiled.bound().columns())
                && hasSameParameterTypes(other);
    }

    private CompiledStatement checkSameInterface(CompiledStatement other) {
        if (!hasSameInterface(other)) {
            throw new SqlException(BackendMessages.CHANGED_RESULT_TYPE);
        }
        return other;
    }

    PreparedStatement withColumns(List<ResultColumn> cursorColumns) {
        return new PreparedStatement(parsed, compiled, cursorColumns);
    }
}
