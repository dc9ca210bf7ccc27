/** The {@code backup} and {@code restore} commands, and the manifest of a backup. */
package io.lockstep.cli.backup;
