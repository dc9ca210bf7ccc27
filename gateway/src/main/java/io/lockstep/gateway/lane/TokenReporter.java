package io.lockstep.gateway.lane;

import io.lockstep.gateway.token.Token;
import io.lockstep.gateway.token.TokenEncoder;
import io.lockstep.pgwire.BackendMessages;
import io.lockstep.runtime.codec.ByteWriter;

/**
 * Writes the ParameterStatus of tokens. Under load nearly every read changes its session's token to the same recent
 * cut, so the sessions of one event loop share the last message.
 */
public final class TokenReporter {
    public static final String PARAMETER_NAME = "lockstep.token";

    private final TokenEncoder encoder = new TokenEncoder();
    private final ByteWriter text = new ByteWriter();
    private final ByteWriter cachedMessage = new ByteWriter();
    private long cachedClusterId;
    private long cachedCut = Token.NO_CUT;

    public void writeStatus(ByteWriter out, Token token, long clusterId) {
        if (token.positionCount() > 0) {
            writeMessage(out, token, clusterId);
            return;
        }
        if (token.cut() != cachedCut || clusterId != cachedClusterId) {
            cachedClusterId = clusterId;
            cachedCut = token.cut();
            cachedMessage.reset();
            writeMessage(cachedMessage, token, clusterId);
        }
        out.writeBytes(cachedMessage.array(), 0, cachedMessage.size());
    }

    private void writeMessage(ByteWriter out, Token token, long clusterId) {
        text.reset();
        encoder.writeText(token, clusterId, text);
        BackendMessages.writeParameterStatus(out, PARAMETER_NAME, text);
    }
}
