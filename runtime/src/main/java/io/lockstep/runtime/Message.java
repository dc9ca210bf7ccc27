package io.lockstep.runtime;

/**
 * Marks a public record that can be sent between endpoints. A local delivery passes the reference, so neither side may
 * mutate a message or its arrays. {@link io.lockstep.runtime.codec.Codec} lists the component types allowed.
 *
 * <p>The package and class name identify a message to peers, so moving or renaming one changes the peer format.
 */
public interface Message {}
