package io.lockstep.gateway.statement;

import io.lockstep.gateway.session.Session;
import io.lockstep.pgwire.BackendMessages;
import io.lockstep.pgwire.BindMessage;
import io.lockstep.pgwire.FormatCodes;
import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.sql.type.Values;
import java.time.ZoneId;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** A statement with its parameter values and, once it has started, the rows that it has yet to send. */
public final class Portal {
    private final PreparedStatement statement;
    private final Object[] parameters;
    private final FormatCodes formats;
    private final long parameterBytes;
    private boolean hasStarted;
    private boolean isHoldable;
    private boolean isUndescribed;
    private @Nullable ResultCursor cursor;

    public Portal(PreparedStatement statement, Object[] parameters, FormatCodes formats) {
        this.statement = statement;
        this.parameters = parameters;
        this.formats = formats;
        this.parameterBytes = Values.estimateRowBytes(parameters);
    }

    /** Decodes {@code message}. It charges the work meter, and may run off the loop. */
    public static Portal bind(PreparedStatement statement, BindMessage message, ZoneId timeZone) {
        Object[] parameters = message.readParameters(statement.parameterTypes(), timeZone);
        return new Portal(
                statement,
                parameters,
                message.readResultFormats(statement.columns().size()));
    }

    public PreparedStatement statement() {
        return statement;
    }

    public FormatCodes formats() {
        return formats;
    }

    public Object[] parameters() {
        return parameters;
    }

    @Nullable
    ResultCursor cursor() {
        return cursor;
    }

    long parameterBytes() {
        return parameterBytes;
    }

    boolean hasStarted() {
        return hasStarted;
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
        ZoneId timeZone = session.settings().timeZone();
        return (output, row) -> BackendMessages.writeDataRow(output, row, statement.columns(), formats, timeZone);
    }

    void close() {
        if (cursor != null) {
            cursor.close();
        }
    }
}
