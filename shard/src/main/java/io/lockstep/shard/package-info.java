/** Table rows, transactions and change streams. */
package io.lockstep.shard;
