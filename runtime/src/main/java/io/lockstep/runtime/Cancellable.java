package io.lockstep.runtime;

/** A pending timer, request or subscription. Cancelling twice, or after completion, has no effect. */
@FunctionalInterface
public interface Cancellable {
    Cancellable NONE = () -> {};

    void cancel();
}
