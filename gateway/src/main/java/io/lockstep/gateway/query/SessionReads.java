package io.lockstep.gateway.query;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What a statement read from its settings and the clock between two calls with side effects. A later attempt gets the same
 * values, because the following call may have changed a setting or waited.
 */
final class SessionReads {
    /** Further reads are replayed with the last recorded value of the same call. */
    private static final int MAX_READ_COUNT = 1000;

    private record Read(
            String name, Object[] arguments, @Nullable Object value) {
        boolean matches(String otherName, Object[] otherArguments) {
            return name.equals(otherName) && Arrays.equals(arguments, otherArguments);
        }
    }

    private final List<Read> reads = new ArrayList<>(1);

    static boolean isRecorded(String functionName) {
        return functionName.equals("current_setting") || functionName.equals("clock_timestamp");
    }

    void recordRead(String name, Object[] arguments, @Nullable Object value) {
        if (reads.size() < MAX_READ_COUNT) {
            reads.add(new Read(name, arguments, value));
        }
    }

    /** Returns the value of the read at {@code index}, or of the last equal call, or else that of {@code reader}. */
    @Nullable
    Object replayRead(int index, String name, Object[] arguments, Supplier<@Nullable Object> reader) {
        if (index < reads.size() && reads.get(index).matches(name, arguments)) {
            return reads.get(index).value();
        }
        for (Read read : reads.reversed()) {
            if (read.matches(name, arguments)) {
                return read.value();
            }
        }
        return reader.get();
    }
}
