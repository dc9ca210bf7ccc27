/** Runs bound statements on the rows of one shard, checks constraints, and collects the changes. */
package io.lockstep.shard.execution;
