package io.lockstep.sql.plan;

import com.google.common.collect.Lists;
import io.lockstep.sql.type.SqlType;
import java.util.List;
import org.jspecify.annotations.Nullable;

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

    /** Returns whether a client that was told of the columns {@code first} can interpret rows of {@code second}. */
    public static boolean haveEqualNamesAndTypes(
            @Nullable List<ResultColumn> first, @Nullable List<ResultColumn> second) {
        return removeOrigins(first).equals(removeOrigins(second));
    }

    private static List<ResultColumn> removeOrigins(@Nullable List<ResultColumn> columns) {
        return columns == null ? List.of() : Lists.transform(columns, column -> of(column.name(), column.type()));
    }
}
