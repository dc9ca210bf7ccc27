package io.lockstep.gateway.session;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.CharMatcher;
import com.google.common.base.Joiner;
import com.google.common.base.Splitter;
import io.lockstep.gateway.lane.SequenceCache;
import io.lockstep.pgwire.BackendMessages;
import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.SqlState;
import java.util.LinkedHashMap;
import java.util.Objects;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * The results of {@code currval} and {@code lastval} in one session. They are also a reported parameter, of the form
 * {@code id=value,id=value} with the latest last, so that the routing driver can carry them to another node.
 */
public final class SequenceValues {
    static final String PARAMETER_NAME = "lockstep.sequence_values";

    private static final int MAX_TEXT_LENGTH = 1 << 20;
    private static final int ENTRY_BYTES = 80;

    private final SequencedMap<Integer, Long> valuesById = new LinkedHashMap<>();
    private boolean hasUnreportedChange;
    private @Nullable SequenceCache requestRanges;

    /** Returns the ranges of ordered sequences that the current request has reserved, so that a bulk insert rarely calls the controller. */
    public SequenceCache getRequestRanges() {
        requestRanges = Objects.requireNonNullElseGet(requestRanges, SequenceCache::new);
        return requestRanges;
    }

    /** Must precede each response, after which the client may have seen later values of other sessions. */
    public void discardRequestRanges() {
        requestRanges = null;
    }

    public @Nullable Long findValue(int sequenceId) {
        return valuesById.get(sequenceId);
    }

    public @Nullable Long findLatestValue() {
        return valuesById.isEmpty() ? null : valuesById.lastEntry().getValue();
    }

    public void putValue(int sequenceId, long value) {
        valuesById.putLast(sequenceId, value);
        hasUnreportedChange = true;
    }

    public void clear() {
        hasUnreportedChange |= !valuesById.isEmpty();
        valuesById.clear();
    }

    String encode() {
        return Joiner.on(',').withKeyValueSeparator('=').join(valuesById);
    }

    /** Returns the heap that {@link #replaceAll} keeps for {@code text}. */
    static long estimateBytes(String text) {
        return text.length() > MAX_TEXT_LENGTH
                ? 0
                : (long) ENTRY_BYTES * CharMatcher.is('=').countIn(text);
    }

    void replaceAll(String text) {
        clear();
        try {
            checkArgument(text.length() <= MAX_TEXT_LENGTH);
            Splitter.on(',')
                    .omitEmptyStrings()
                    .withKeyValueSeparator('=')
                    .split(text)
                    .forEach((id, value) -> putValue(Integer.parseInt(id), Long.parseLong(value)));
        } catch (IllegalArgumentException _) {
            throw new SqlException(
                    SqlState.INVALID_PARAMETER_VALUE, "invalid value for parameter \"" + PARAMETER_NAME + "\"");
        }
    }

    void reportChange(ByteWriter out) {
        if (hasUnreportedChange) {
            hasUnreportedChange = false;
            BackendMessages.writeParameterStatus(out, PARAMETER_NAME, encode());
        }
    }
}
