/** The life cycle of dataflows: build, atomic swap, placement, repair and retirement. */
package io.lockstep.controller.leader.dataflow;
