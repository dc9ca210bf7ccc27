package io.lockstep.runtime.rpc;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.lockstep.runtime.Address;

/** No response arrived in time. The request may or may not have been executed. */
@SuppressWarnings("serial") // Never serialized.
public final class RpcTimeoutException extends RuntimeException {
    RpcTimeoutException(Address destination, long timeoutNanos) {
        super(
                destination + " did not respond within " + NANOSECONDS.toMillis(timeoutNanos) + " ms",
                null,
                false,
                false);
    }
}
