/** Incremental view maintenance. */
package io.lockstep.projector;
