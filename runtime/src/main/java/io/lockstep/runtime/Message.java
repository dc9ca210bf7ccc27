package io.lockstep.runtime;

/**
 * Marks a public record that can be sent between endpoints. A local delivery passes the reference, so neither side may
 * mutate a message or its arrays. {@link io.lockstep.runtime.codec.Codec} lists the component types allowed.
 *
 * <p>Each message needs a type id in the {@link io.lockstep.runtime.codec.Schema}.
 */
public interface Message {}
