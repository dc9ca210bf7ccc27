package io.lockstep.view.memory;

import java.util.concurrent.atomic.AtomicLongArray;

/** A volatile long with a cache line of its own. */
public final class PaddedLong {
    private static final int VALUE_INDEX = 8;

    private final AtomicLongArray elements = new AtomicLongArray(2 * VALUE_INDEX);

    public long get() {
        return elements.get(VALUE_INDEX);
    }

    public void set(long value) {
        elements.set(VALUE_INDEX, value);
    }

    void setRelease(long value) {
        elements.setRelease(VALUE_INDEX, value);
    }
}
