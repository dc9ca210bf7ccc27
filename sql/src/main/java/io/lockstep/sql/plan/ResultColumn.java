package io.lockstep.sql.plan;

import io.lockstep.sql.type.SqlType;

/**
 * A column of a result or a view.
 *
 * @param relationId the table or view that the column is read from unchanged, or 0
 * @param attributeNumber the column's ordinal in that relation plus one, or 0
 */
public record ResultColumn(String name, SqlType type, int relationId, int attributeNumber) {
    public static ResultColumn of(String name, SqlType type) {
        return new ResultColumn(name, type, 0, 0);
    }
}
