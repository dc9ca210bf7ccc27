/** The {@code cluster} command, which runs several node processes on one machine. */
package io.lockstep.cli.cluster;
