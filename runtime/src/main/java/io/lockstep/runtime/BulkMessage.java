package io.lockstep.runtime;

/** A message whose sender soon repeats it after a loss, so a receiver that lacks the memory for it may drop it. */
public interface BulkMessage extends Message {}
