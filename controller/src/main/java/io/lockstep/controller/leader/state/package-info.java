/** What the controller's leader knows beyond the committed state: its uncommitted changes and the nodes' statuses. */
package io.lockstep.controller.leader.state;
