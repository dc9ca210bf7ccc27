/** The messages and log entry format of the shard role, and its clients for writes, scans and streams. */
package io.lockstep.protocol.shard;
