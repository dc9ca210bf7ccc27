/** A seeded, single-threaded event loop, network, disk and state store. */
package io.lockstep.simulation;
