/** Futures, coalesced tasks and timeouts that are confined to one event loop. */
package io.lockstep.runtime.async;
