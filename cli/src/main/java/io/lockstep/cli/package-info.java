/** Commands and the local cluster launcher. */
package io.lockstep.cli;
