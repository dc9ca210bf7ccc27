/** Serves table scans at a log position. */
package io.lockstep.shard.scan;
