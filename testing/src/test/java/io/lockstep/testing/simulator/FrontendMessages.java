package io.lockstep.testing.simulator;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.lockstep.runtime.codec.ByteWriter;

/** Encodes a sequence of the messages that a PostgreSQL client sends. */
public final class FrontendMessages {
    private static final int PROTOCOL_VERSION = 3 << 16;
    private static final int CANCEL_REQUEST_CODE = (1234 << 16) | 5678;

    private final ByteWriter output = new ByteWriter();

    /** The target of Describe and Close. */
    public enum Target {
        STATEMENT,
        PORTAL
    }

    FrontendMessages addStartup(String options) {
        return addWithLength(() -> {
            output.writeInt(PROTOCOL_VERSION);
            writeStrings("user", "lockstep", "database", "lockstep", "options", options, "");
        });
    }

    FrontendMessages addCancelRequest(byte[] backendKey) {
        return addWithLength(() -> {
            output.writeInt(CANCEL_REQUEST_CODE);
            output.writeBytes(backendKey);
        });
    }

    public FrontendMessages addQuery(String sql) {
        return addMessage('Q', () -> writeStrings(sql));
    }

    public FrontendMessages addParse(String statementName, String sql) {
        return addMessage('P', () -> {
            writeStrings(statementName, sql);
            output.writeShort(0);
        });
    }

    public FrontendMessages addBind(String portalName, String statementName, long... parameters) {
        return addMessage('B', () -> {
            writeStrings(portalName, statementName);
            output.writeShort(0);
            output.writeShort(parameters.length);
            for (long parameter : parameters) {
                byte[] text = Long.toString(parameter).getBytes(UTF_8);
                output.writeInt(text.length);
                output.writeBytes(text);
            }
            output.writeShort(0);
        });
    }

    /** A {@code maxRowCount} of 0 means no limit. */
    public FrontendMessages addExecute(String portalName, int maxRowCount) {
        return addMessage('E', () -> {
            writeStrings(portalName);
            output.writeInt(maxRowCount);
        });
    }

    public FrontendMessages addDescribe(Target target, String name) {
        return addMessage('D', () -> writeTarget(target, name));
    }

    public FrontendMessages addClose(Target target, String name) {
        return addMessage('C', () -> writeTarget(target, name));
    }

    public FrontendMessages addFlush() {
        return addMessage('H', () -> {});
    }

    public FrontendMessages addSync() {
        return addMessage('S', () -> {});
    }

    public FrontendMessages addCopyData(String text) {
        return addMessage('d', () -> output.writeBytes(text.getBytes(UTF_8)));
    }

    public FrontendMessages addCopyDone() {
        return addMessage('c', () -> {});
    }

    public FrontendMessages addCopyFail(String reason) {
        return addMessage('f', () -> writeStrings(reason));
    }

    byte[] toByteArray() {
        return output.toByteArray();
    }

    private FrontendMessages addMessage(char type, Runnable writeBody) {
        output.writeByte(type);
        return addWithLength(writeBody);
    }

    private FrontendMessages addWithLength(Runnable writeBody) {
        int lengthOffset = output.size();
        output.writeInt(0);
        writeBody.run();
        output.setInt(lengthOffset, output.size() - lengthOffset);
        return this;
    }

    private void writeTarget(Target target, String name) {
        output.writeByte(target == Target.STATEMENT ? 'S' : 'P');
        writeStrings(name);
    }

    private void writeStrings(String... strings) {
        output.writeBytes((String.join("\0", strings) + "\0").getBytes(UTF_8));
    }
}
