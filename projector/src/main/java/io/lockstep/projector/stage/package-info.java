/**
 * Stages: the parts of a dataflow between exchanges. Each advances and checkpoints by itself, so cuts are pipelined
 * through the exchanges. A dataflow with one projector partition has one stage.
 */
package io.lockstep.projector.stage;
