package io.lockstep.testing.session;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import com.ongres.scram.client.ScramClient;
import com.ongres.scram.common.exception.ScramException;
import io.lockstep.runtime.codec.ByteWriter;
import java.io.BufferedInputStream;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;

/** A protocol-level client that renders replies as text, without the parts in which servers may differ. */
final class WireClient implements Closeable {
    private static final int READ_TIMEOUT_MILLIS = 30_000;

    private final Socket socket;
    private final DataInputStream input;
    private final ByteWriter output = new ByteWriter();

    WireClient(String url) throws IOException, ScramException {
        URI uri = URI.create(url);
        List<String> credentials = Splitter.on(':').splitToList(uri.getUserInfo());
        socket = new Socket(uri.getHost(), uri.getPort());
        socket.setSoTimeout(READ_TIMEOUT_MILLIS);
        socket.setTcpNoDelay(true);
        input = new DataInputStream(new BufferedInputStream(socket.getInputStream()));
        addBody(
                3 << 16,
                "user",
                credentials.getFirst(),
                "database",
                uri.getPath().substring(1),
                "");
        flush();
        if (credentials.size() > 1) {
            authenticate(credentials.getLast());
        }
        assertThat(readUntilReady()).last().isEqualTo("ReadyForQuery I");
    }

    /** Buffers a message. A String field is zero-terminated. */
    void addMessage(char type, Object... fields) {
        output.writeByte(type);
        addBody(fields);
    }

    void addParse(String statementName, String sql) {
        addMessage('P', statementName, sql, (short) 0);
    }

    void addBind(String portalName, String statementName, boolean isBinary) {
        addMessage('B', portalName, statementName, (short) 0, (short) 0, (short) 1, (short) (isBinary ? 1 : 0));
    }

    void flush() throws IOException {
        socket.getOutputStream().write(output.array(), 0, output.size());
        output.reset();
    }

    List<String> query(String sql) throws IOException {
        addMessage('Q', sql);
        return readUntilReady();
    }

    List<String> readUntilReady() throws IOException {
        flush();
        List<String> replies = new ArrayList<>();
        for (char type = 0; type != 'Z'; ) {
            type = (char) input.readByte();
            byte[] body = input.readNBytes(input.readInt() - Integer.BYTES);
            String text = new String(body, UTF_8);
            switch (type) {
                case 'S', 'N' -> {}
                case 'Z' -> replies.add("ReadyForQuery " + text);
                case 'C' -> replies.add(text.trim());
                case 'E' ->
                    replies.add(
                            "Error " + text.substring(text.indexOf("\0C") + 2).substring(0, 5));
                case 'T' -> replies.add("RowDescription " + body[1]);
                default -> replies.add(type + HexFormat.of().formatHex(body));
            }
        }
        return replies;
    }

    @Override
    public void close() throws IOException {
        socket.close();
    }

    private void authenticate(String password) throws IOException, ScramException {
        assertThat(readAuthenticationData()).startsWith("SCRAM-SHA-256");
        ScramClient scram = ScramClient.builder()
                .advertisedMechanisms(List.of("SCRAM-SHA-256"))
                .username("*")
                .password(password.toCharArray())
                .build();
        byte[] clientFirst = scram.clientFirstMessage().toString().getBytes(UTF_8);
        addMessage('p', "SCRAM-SHA-256", clientFirst.length, clientFirst);
        scram.serverFirstMessage(readAuthenticationData());
        addMessage('p', (Object) scram.clientFinalMessage().toString().getBytes(UTF_8));
        scram.serverFinalMessage(readAuthenticationData());
    }

    private String readAuthenticationData() throws IOException {
        flush();
        assertThat((char) input.readByte()).isEqualTo('R');
        byte[] body = input.readNBytes(input.readInt() - Integer.BYTES);
        return new String(body, Integer.BYTES, body.length - Integer.BYTES, UTF_8);
    }

    private void addBody(Object... fields) {
        int start = output.size();
        output.writeInt(0);
        for (Object field : fields) {
            switch (field) {
                case Short value -> output.writeShort(value);
                case Integer value -> output.writeInt(value);
                case byte[] bytes -> output.writeBytes(bytes);
                default -> output.writeBytes((field + "\0").getBytes(UTF_8));
            }
        }
        output.setInt(start, output.size() - start);
    }
}
