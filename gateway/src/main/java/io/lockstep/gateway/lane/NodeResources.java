package io.lockstep.gateway.lane;

import io.lockstep.runtime.TuningConfig;
import java.util.concurrent.Semaphore;

/**
 * What all sessions of a node share. Thread-safe.
 *
 * @param scanPermits one permit per statement that may scan tables concurrently
 */
public record NodeResources(
        GatewayMetrics metrics,
        GatewayMemory memory,
        Semaphore scanPermits,
        SequenceCache sequences,
        ConfirmedCuts confirmedCuts,
        TuningConfig tuning,
        long startTimeMicros) {}
