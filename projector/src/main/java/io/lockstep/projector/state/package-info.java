/** Operator state: a bounded write-back cache over the state store. */
package io.lockstep.projector.state;
