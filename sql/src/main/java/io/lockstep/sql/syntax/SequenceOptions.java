package io.lockstep.sql.syntax;

import io.lockstep.sql.type.SqlType;
import org.jspecify.annotations.Nullable;

/** The options of a sequence or identity column; null where the default applies. */
public record SequenceOptions(
        @Nullable SqlType type,
        @Nullable Long start,
        long increment,
        @Nullable Long minValue,
        @Nullable Long maxValue) {
    public static final SequenceOptions DEFAULT = new SequenceOptions(null, null, 1, null, null);
}
