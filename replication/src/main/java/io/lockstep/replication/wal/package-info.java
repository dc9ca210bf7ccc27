/** The segmented write-ahead log that all groups of a node share. */
package io.lockstep.replication.wal;
