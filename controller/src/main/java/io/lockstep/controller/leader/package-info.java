/** The decisions of the controller's leader. Its objects live for one leadership and write through one {@code Draft}. */
package io.lockstep.controller.leader;
