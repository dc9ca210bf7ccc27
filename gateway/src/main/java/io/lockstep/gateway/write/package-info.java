/** Turns INSERT, UPDATE, DELETE and COPY FROM into calls to shards. */
package io.lockstep.gateway.write;
