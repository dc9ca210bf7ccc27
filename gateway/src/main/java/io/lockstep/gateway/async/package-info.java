/** Composes and cancels the asynchronous steps of a statement on its event loop. */
package io.lockstep.gateway.async;
