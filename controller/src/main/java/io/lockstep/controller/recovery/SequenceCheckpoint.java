package io.lockstep.controller.recovery;

import io.lockstep.runtime.Message;
import java.util.Map;

/**
 * The controller's sequence counters, for shard nodes to store. Each is behind by less than a forced recovery skips, and
 * a missing one stands for 0.
 */
public record SequenceCheckpoint(Map<Integer, Long> callCountsBySequenceId) implements Message {}
