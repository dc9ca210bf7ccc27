package io.lockstep.testing.faults.check;

import com.google.common.base.Ascii;
import java.util.ArrayList;
import java.util.List;

/** Counts the violations of one promise, and keeps the first few. */
final class Violations {
    private static final int MAX_EXAMPLE_COUNT = 5;
    private static final int MAX_EXAMPLE_LENGTH = 1_500;

    private final List<String> examples = new ArrayList<>();
    private long count;

    void addViolation(String description, Object evidence) {
        if (count++ < MAX_EXAMPLE_COUNT) {
            examples.add(Ascii.truncate(description + ": " + evidence, MAX_EXAMPLE_LENGTH, "..."));
        }
    }

    boolean isEmpty() {
        return count == 0;
    }

    @Override
    public String toString() {
        return isEmpty() ? "ok" : count + " VIOLATIONS\n  " + String.join("\n  ", examples);
    }
}
