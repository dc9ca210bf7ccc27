/** Records latencies and counts, compares them with limits, and prints the result. */
package io.lockstep.bench.report;
