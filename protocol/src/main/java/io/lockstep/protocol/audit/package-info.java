/** Requests to compare a view with its tables on demand. */
package io.lockstep.protocol.audit;
