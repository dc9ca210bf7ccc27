package io.lockstep.runtime.work;

import io.lockstep.runtime.Message;

/** States that an event loop of the sender is computing one long task, which delays its heartbeats but will probably end. */
public record BusyLoop() implements Message {}
