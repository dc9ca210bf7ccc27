/** The {@code node} command, with its options and their defaults. */
package io.lockstep.cli.node;
