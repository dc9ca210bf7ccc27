/** Streams a shard's committed entries to its subscribers. */
package io.lockstep.shard.stream;
