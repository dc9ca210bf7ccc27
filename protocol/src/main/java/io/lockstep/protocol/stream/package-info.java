/**
 * Deterministic streams of changes from a projector partition to another one or to a view partition. Every replica of a
 * producer emits the same frames, so a consumer resumes from any of them at its own position. Cuts without
 * changes have no frames on the network: the streams that keep up share the watermarks of their link.
 */
package io.lockstep.protocol.stream;
