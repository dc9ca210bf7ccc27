/** The benchmark's reads and writes, their mix, and the checks of their results. */
package io.lockstep.bench.workload;
