/**
 * The black-box fault test. It uses only SQL and the command line: {@code workload} records a {@code history} of
 * client operations while nodes fail, and {@code check} compares that history with each promise.
 */
package io.lockstep.testing.faults;
