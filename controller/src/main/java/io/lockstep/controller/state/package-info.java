/** The controller's replicated state. Log entries carry results, so only the leader runs decision logic. */
package io.lockstep.controller.state;
