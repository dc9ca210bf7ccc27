/** The pgjdbc clients of the fault test. They record answers and never judge them. */
package io.lockstep.testing.faults.workload;
