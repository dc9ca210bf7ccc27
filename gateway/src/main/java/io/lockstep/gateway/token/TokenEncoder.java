package io.lockstep.gateway.token;

import com.google.common.primitives.Bytes;
import io.lockstep.runtime.codec.ByteWriter;
import java.util.Base64;

/** Writes the text form of tokens. It allocates only when their length changes. */
public final class TokenEncoder {
    private static final Base64.Encoder BASE64 = Base64.getUrlEncoder().withoutPadding();

    private final ByteWriter content = new ByteWriter();
    /** {@link Base64} encodes only whole arrays. */
    private byte[] source = {};

    private byte[] text = {};

    public void writeText(Token token, long clusterId, ByteWriter out) {
        content.reset();
        token.writeContent(content, clusterId);
        if (source.length != content.size()) {
            source = new byte[content.size()];
            text = Bytes.ensureCapacity(text, 2 * source.length, 0);
        }
        System.arraycopy(content.array(), 0, source, 0, source.length);
        out.writeBytes(text, 0, BASE64.encode(source, text));
    }
}
