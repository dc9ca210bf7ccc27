package io.lockstep.gateway.statement;

import static java.util.Objects.requireNonNull;

import io.lockstep.gateway.activity.StatementCounters;
import io.lockstep.gateway.async.Futures;
import io.lockstep.gateway.session.Session;
import io.lockstep.gateway.write.PreparedWrite;
import io.lockstep.pgwire.BackendMessages;
import io.lockstep.pgwire.BindMessage;
import io.lockstep.pgwire.FormatCodes;
import io.lockstep.pgwire.PackedParameters;
import io.lockstep.runtime.async.LoopFuture;
import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.sql.catalog.Catalog;
import java.time.ZoneId;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A statement with its parameter values and, once it has started, the rows that it has yet to send. A session binds the same
 * instance again for each unnamed portal, so nothing may keep one after it is closed.
 */
public final class Portal {

    private final PackedParameters parameters;
    private @Nullable PreparedStatement statement;
    private FormatCodes formats = FormatCodes.TEXT;
    private long parameterBytes;
    /** Orders the named portals of a session by their creation. */
    private long sequenceNumber;

    private boolean hasStarted;
    private boolean isHoldable;
    private boolean isUndescribed;
    private int descriptionCount;
    private boolean hasAwaitedSchema;
    private boolean isInternal;
    private @Nullable ResultCursor cursor;

    public Portal(PreparedStatement statement, Object[] parameters, FormatCodes formats) {
        this.statement = statement;
        this.parameters = PackedParameters.of(parameters);
        this.formats = formats;
        prepareParameters();
    }

    /** Returns a portal for a write or DDL that is a step of another statement, and so has no reply. */
    static Portal createInternal(PreparedStatement statement) {
        Portal portal = new Portal(statement, new Object[0], FormatCodes.TEXT);
        portal.isInternal = true;
        return portal;
    }

    /** Creates a portal for {@link #bind}. */
    Portal() {
        this.parameters = new PackedParameters();
    }

    /** Decodes {@code message} into this portal. It charges the work meter, and may run off the loop. */
    Portal bind(PreparedStatement target, BindMessage message, ZoneId timeZone, FormatCodes previousFormats) {
        statement = target;
        hasStarted = false;
        isUndescribed = false;
        descriptionCount = 0;
        hasAwaitedSchema = false;
        isHoldable = false;
        cursor = null;
        message.readParameters(target.parameterTypes(), timeZone, parameters);
        formats = message.readResultFormats(target.columns().size(), previousFormats);
        prepareParameters();
        return this;
    }

    /** Large parameters of a write are packed here, since that would otherwise happen on the loop. */
    private void prepareParameters() {
        if (statement().usesOnlyPackedParameters()) {
            parameters.discardValues();
        }
        parameterBytes = parameters.estimateBytes();
    }

    public PreparedStatement statement() {
        return requireNonNull(statement, "the portal is closed");
    }

    public FormatCodes formats() {
        return formats;
    }

    public PackedParameters parameters() {
        return parameters;
    }

    /** Reports an execution of this portal to {@code pg_stat_activity} and {@code pg_stat_statements}. */
    public void recordExecution(Session session) {
        recordExecution(session, statement().parsed().getText());
    }

    /** Like {@link #recordExecution(Session)}, for a statement whose client has sent {@code sql}, with literals. */
    public void recordExecution(Session session, String sql) {
        StatementCounters counters = statement().parsed().getCounters(session);
        if (hasStarted) {
            session.activity().continueStatement(counters);
        } else {
            session.activity().beginStatement(sql, counters);
        }
    }

    /** Writes RowDescription or NoData. */
    public void describeResult(Session session) {
        descriptionCount++;
        statement().describeResult(session.output(), formats);
    }

    /** Like {@link PreparedStatement#recompile}, but the result columns may change until the client can know them. */
    LoopFuture<CompiledStatement> recompile(Session session, Catalog catalog) {
        PreparedStatement prepared = statement();
        return prepared.recompile(session, catalog).exceptionallyCompose(failure -> {
            boolean canReplace =
                    !prepared.mayClientKnowColumns() && formats.isUniform() && (isUndescribed || descriptionCount == 1);
            return canReplace && Futures.isError(failure, BackendMessages.CHANGED_RESULT_TYPE)
                    ? prepared.prepareAgain(session, catalog)
                            .thenApply(replacement -> replaceStatement(session, replacement))
                    : LoopFuture.failedFuture(failure);
        });
    }

    /** Switches to {@code replacement} and its description, or fails with 40001 if the old description has been sent. */
    private CompiledStatement replaceStatement(Session session, PreparedStatement replacement) {
        if (!isUndescribed) {
            ByteWriter description = new ByteWriter();
            statement().describeResult(description, formats);
            if (!session.connection().output().tryRetract(description)) {
                throw PreparedWrite.createSchemaChangeError();
            }
            replacement.describeResult(session.output(), formats);
        }
        statement = replacement;
        return replacement.compiled();
    }

    @Nullable
    ResultCursor cursor() {
        return cursor;
    }

    long parameterBytes() {
        return parameterBytes;
    }

    /** Drops what this closed portal refers to. Small parameters stay, which saves the cache misses of clearing them. */
    void clear() {
        statement = null;
        cursor = null;
        if (parameterBytes > PackedParameters.MAX_RETAINED_BYTES) {
            parameters.clear();
            parameterBytes = 0;
        }
    }

    long getSequenceNumber() {
        return sequenceNumber;
    }

    void setSequenceNumber(long number) {
        sequenceNumber = number;
    }

    boolean hasStarted() {
        return hasStarted;
    }

    boolean isInternal() {
        return isInternal;
    }

    boolean isHoldable() {
        return isHoldable;
    }

    boolean isUndescribed() {
        return isUndescribed;
    }

    void markUndescribed() {
        isUndescribed = true;
    }

    boolean hasAwaitedSchema() {
        return hasAwaitedSchema;
    }

    void markSchemaAwaited() {
        hasAwaitedSchema = true;
    }

    void markStarted() {
        hasStarted = true;
    }

    void markHoldable() {
        isHoldable = true;
    }

    void setCursor(ResultCursor rows) {
        hasStarted = true;
        cursor = rows;
    }

    BiConsumer<ByteWriter, Object[]> createRowEncoder(Session session) {
        return statement().createRowEncoder(formats, session.settings().timeZone());
    }

    void close() {
        if (cursor != null) {
            cursor.close();
        }
    }
}
