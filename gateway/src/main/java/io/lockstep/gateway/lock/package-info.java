/** Advisory locks, and the reports of lock waits from which deadlocks are detected. */
package io.lockstep.gateway.lock;
