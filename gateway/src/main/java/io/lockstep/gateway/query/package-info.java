/** Reads: chooses between a view index, one shard and a scan at a cut, and supplies the rows. */
package io.lockstep.gateway.query;
