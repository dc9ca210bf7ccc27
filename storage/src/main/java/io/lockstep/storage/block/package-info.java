/** Append-only files of numbered, immutable blocks, for data whose owner keeps its own index in memory. */
package io.lockstep.storage.block;
