package io.lockstep.sql.type;

import com.google.common.base.Strings;
import io.lockstep.runtime.work.WorkMeter;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.SqlState;
import java.math.BigDecimal;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The enum of a {@link SqlType}. Each value holds its order and its label, so only input needs the list of labels, and a new
 * label changes no row, plan or view.
 *
 * @param id {@link #UNRESOLVED_ID} until the analyzer has looked {@code name} up
 * @param values sorted; empty in stored types, which would otherwise become outdated
 */
public record EnumReference(int id, String name, List<String> values) {
    public static final int UNRESOLVED_ID = 0;

    private static final int INTEGER_DIGITS = 4;

    /** Returns the value for {@code label}. Values compare bytewise as their positive {@code sortOrder}s do. */
    public static String createValue(BigDecimal sortOrder, String label) {
        BigDecimal stripped = sortOrder.stripTrailingZeros();
        int scale = Math.max(0, stripped.scale());
        return Strings.padStart(stripped.setScale(scale).unscaledValue().toString(), INTEGER_DIGITS + scale, '0') + " "
                + label;
    }

    public static BigDecimal getSortOrder(String value) {
        int keyLength = value.indexOf(' ');
        return new BigDecimal(value.substring(0, keyLength)).movePointLeft(keyLength - INTEGER_DIGITS);
    }

    public static String getLabel(String value) {
        return value.substring(value.indexOf(' ') + 1);
    }

    /** Returns the index in {@code values} of the one with {@code label}, or -1. */
    public static int findLabel(List<String> values, String label) {
        for (int i = 0; i < values.size(); i++) {
            String value = values.get(i);
            if (value.endsWith(label) && value.indexOf(' ') == value.length() - label.length() - 1) {
                return i;
            }
        }
        return -1;
    }

    String parse(String label) {
        WorkMeter.chargeWork(values.size());
        int index = findLabel(values, label);
        if (index < 0) {
            throw new SqlException(
                    SqlState.INVALID_TEXT_REPRESENTATION,
                    "invalid input value for enum " + name + ": \"" + label + "\"");
        }
        return values.get(index);
    }

    /** Ignores the values, which depend on when the reference was made. */
    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof EnumReference reference && id == reference.id && name.equals(reference.name);
    }

    @Override
    public int hashCode() {
        return id;
    }
}
