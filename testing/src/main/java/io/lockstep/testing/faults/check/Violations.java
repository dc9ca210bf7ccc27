package io.lockstep.testing.faults.check;

import com.google.common.base.Ascii;
import java.util.ArrayList;
import java.util.List;

/** Counts the checks and the violations of one promise, and keeps the first few violations. */
final class Violations {
    private static final int MAX_EXAMPLE_COUNT = 5;
    private static final int MAX_EXAMPLE_LENGTH = 1_500;

    private final List<String> examples = new ArrayList<>();
    private long count;
    private long checkCount;

    /** Counts one evaluation of the promise on an operation that could have violated it. */
    void countCheck() {
        checkCount++;
    }

    long getCheckCount() {
        return checkCount;
    }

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
