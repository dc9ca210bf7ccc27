package io.lockstep.sql.syntax;

import io.lockstep.sql.type.SqlType;
import org.jspecify.annotations.Nullable;

/** The options of a sequence or identity column; null where the default applies. Only an identity has a {@code name}. */
public record SequenceOptions(
        @Nullable SqlType type,
        @Nullable Long start,
        long increment,
        @Nullable Long minValue,
        @Nullable Long maxValue,
        long cacheSize,
        @Nullable RelationName name) {
    public static final SequenceOptions DEFAULT = new SequenceOptions(null, null, 1, null, null, 1, null);
}
