/** The {@code demo} command. */
package io.lockstep.cli.demo;
