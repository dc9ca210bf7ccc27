package io.lockstep.bench.workload;

import java.util.Arrays;
import java.util.function.Consumer;

/** Remembers counters that one session has seen, and reports a counter that goes backward. */
public final class SessionChecker {
    private static final int SLOT_COUNT = 1024;

    private final Consumer<String> violations;
    /** A direct-mapped cache of (key, value) pairs: hot keys, which change most, stay in it. */
    private final long[] slots = new long[2 * SLOT_COUNT];

    public SessionChecker(Consumer<String> violations) {
        this.violations = violations;
    }

    void observeProductVersion(long productId, long version) {
        observeCounter("version of product", productId, version);
    }

    void observeOrderCount(long customerId, long orderCount) {
        observeCounter("order_count of customer", -customerId, orderCount);
    }

    /** Starts over, because the connection now serves another session. */
    void reset() {
        Arrays.fill(slots, 0);
    }

    void reportViolation(String description) {
        violations.accept(description);
    }

    private void observeCounter(String name, long key, long value) {
        int slot = 2 * (Long.hashCode(key) & (SLOT_COUNT - 1));
        if (slots[slot] == key && value < slots[slot + 1]) {
            reportViolation(
                    name + " " + Math.abs(key) + " went from " + slots[slot + 1] + " to " + value + " in one session");
        }
        slots[slot] = key;
        slots[slot + 1] = value;
    }
}
