package io.lockstep.gateway.statement;

import io.lockstep.gateway.session.Session;
import io.lockstep.pgwire.BackendMessages;
import io.lockstep.pgwire.FormatCodes;
import org.jspecify.annotations.Nullable;

/** A statement with its parameter values and, once it has started, the rows that it has yet to send. */
public final class Portal {
    private final PreparedStatement statement;
    private final Object[] parameters;
    private final FormatCodes formats;
    private boolean hasStarted;
    private boolean isHoldable;
    private boolean isUndescribed;
    private @Nullable ResultCursor cursor;

    public Portal(PreparedStatement statement, Object[] parameters, FormatCodes formats) {
        this.statement = statement;
        this.parameters = parameters;
        this.formats = formats;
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

    void writeRow(Session session, Object[] row) {
        BackendMessages.writeDataRow(
                session.output(),
                row,
                statement.columns(),
                formats,
                session.settings().timeZone());
    }

    void close() {
        if (cursor != null) {
            cursor.close();
        }
    }
}
