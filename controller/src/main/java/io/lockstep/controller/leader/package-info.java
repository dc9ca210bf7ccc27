/** The decisions of the controller's leader. Its objects live for one leadership and write through one {@code UncommittedState}. */
package io.lockstep.controller.leader;
