/** The connections, parallel loading and progress output of the commands that transfer rows. */
package io.lockstep.cli.transfer;
