package io.lockstep.pgwire;

import io.lockstep.sql.SqlException;
import java.util.Arrays;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Decodes the body of a simple or extended query message into a call of a {@link FrontendHandler}. */
final class FrontendDecoder {
    private final MessageReader body;
    private final StringCache strings;
    private final BindMessage bindMessage;

    /** The caller positions {@code body} at each message. */
    FrontendDecoder(MessageReader body, StringCache strings) {
        this.body = body;
        this.strings = strings;
        this.bindMessage = new BindMessage(body);
    }

    /** Returns false if {@code type} is not a frontend message type. */
    boolean tryDispatch(int type, FrontendHandler receiver) {
        switch (type) {
            case 'B' -> receiver.onBind(bindMessage.readHeader(strings));
            case 'E' -> {
                String portalName = body.readString(strings);
                int maxRowCount = Math.max(0, body.readInt());
                body.expectEnd();
                receiver.onExecute(portalName, maxRowCount);
            }
            case 'S' -> receiver.onSync();
            case 'D', 'C' -> dispatchDescribeOrClose(type == 'D', receiver);
            case 'Q', 'P' -> decodeStatement(type, body, strings).accept(receiver);
            case 'H' -> receiver.onFlush();
            case 'F' -> throw SqlException.unsupported("the FunctionCall message");
            case 'd', 'c', 'f' -> {} // The rest of a COPY that has failed.
            default -> {
                return false;
            }
        }
        return true;
    }

    /** Decodes a Query or Parse message into its call. Off the loop, {@code strings} is null. */
    static Consumer<FrontendHandler> decodeStatement(int type, MessageReader body, @Nullable StringCache strings) {
        if (type == 'Q') {
            // Not cached, because the literals vary.
            String sql = body.readString();
            body.expectEnd();
            return receiver -> receiver.onQuery(sql);
        }
        String statementName = body.readString(strings);
        String sql = body.readString(strings);
        int[] parameterTypeOids = new int[body.readUnsignedShort()];
        Arrays.setAll(parameterTypeOids, _ -> body.readInt());
        body.expectEnd();
        return receiver -> receiver.onParse(statementName, sql, parameterTypeOids);
    }

    private void dispatchDescribeOrClose(boolean isDescribe, FrontendHandler receiver) {
        byte subtype = body.readByte();
        String name = body.readString(strings);
        body.expectEnd();
        if (subtype == 'P' && isDescribe) {
            receiver.onDescribePortal(name);
        } else if (subtype == 'S' && isDescribe) {
            receiver.onDescribeStatement(name);
        } else if (subtype == 'P') {
            receiver.onClosePortal(name);
        } else if (subtype == 'S') {
            receiver.onCloseStatement(name);
        } else {
            throw MessageReader.createViolation("invalid Describe or Close message subtype " + subtype);
        }
    }
}
