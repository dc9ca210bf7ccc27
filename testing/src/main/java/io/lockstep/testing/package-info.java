/** Whole-cluster simulation, integration, differential and fault tests. */
package io.lockstep.testing;
