package io.lockstep.audit;

import io.lockstep.runtime.Cancellable;
import java.util.HashSet;
import java.util.Set;

/** A pin that lasts until all its holders have released it. */
final class SharedPin {
    private final Cancellable pin;
    private final Set<Object> holders = new HashSet<>();

    /** The caller must add a holder. */
    SharedPin(Cancellable pin) {
        this.pin = pin;
    }

    /** Returns what releases the new holder, however often it is called. */
    Cancellable addHolder() {
        Object holder = new Object();
        holders.add(holder);
        return () -> {
            if (holders.remove(holder) && holders.isEmpty()) {
                pin.cancel();
            }
        };
    }
}
