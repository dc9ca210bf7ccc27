/** The {@code import} command, which validates a CSV file and then loads it in resumable chunks. */
package io.lockstep.cli.csv;
