/** The retained output of stages, and its delivery to subscribers. */
package io.lockstep.projector.output;
