/** Connects authenticated protocol connections to sessions. */
package io.lockstep.gateway.frontend;
