package io.lockstep.gateway.statement;

import io.lockstep.pgwire.BackendMessages;
import io.lockstep.runtime.codec.ByteWriter;

/** Formats the CommandComplete of statements that process rows. */
final class CommandTags {
    private CommandTags() {}

    static void writeCompletion(ByteWriter out, String command, long rowCount) {
        switch (command) {
            case "SHOW", "EXPLAIN" -> BackendMessages.writeCommandComplete(out, command);
            case "INSERT" -> BackendMessages.writeCommandComplete(out, "INSERT 0", rowCount);
            default -> BackendMessages.writeCommandComplete(out, command, rowCount);
        }
    }
}
