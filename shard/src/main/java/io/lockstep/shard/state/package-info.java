/** The stored state of a shard replica: applies entries, and exports and imports snapshots. */
package io.lockstep.shard.state;
