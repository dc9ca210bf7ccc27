/** Generates and loads the benchmark's rows. */
package io.lockstep.bench.data;
