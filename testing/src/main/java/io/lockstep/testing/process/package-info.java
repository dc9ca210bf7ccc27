/** Starts Lockstep and PostgreSQL processes for tests. */
package io.lockstep.testing.process;
