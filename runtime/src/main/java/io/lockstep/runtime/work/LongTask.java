package io.lockstep.runtime.work;

import io.lockstep.runtime.Message;

/**
 * States that a task of {@code owner} is blocking an event loop.
 *
 * @param isStuck whether it has run for so long that no node should run {@code owner} again
 */
public record LongTask(TaskOwner owner, boolean isStuck) implements Message {}
