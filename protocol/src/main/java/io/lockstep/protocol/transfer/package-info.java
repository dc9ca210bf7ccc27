/** Copies the checkpoint of a partition, which is one key prefix of a state store, from a sibling replica. */
package io.lockstep.protocol.transfer;
