package io.lockstep.bench.wire;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.net.HostAndPort;
import com.ongres.scram.client.ScramClient;
import com.ongres.scram.common.exception.ScramException;
import io.lockstep.client.DatabaseUrl;
import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A PostgreSQL connection with several prepared statements in flight. JDBC cannot send one before the previous response
 * arrives, which an open-loop load needs. It blocks until it is registered with a selector.
 */
public final class PipelinedConnection implements Closeable {
    private static final int PROTOCOL_VERSION = 3 << 16;
    private static final int BUFFER_BYTES = 96 << 10;

    private static final int AUTHENTICATION_OK = 0;
    private static final int SASL_START = 10;
    private static final int SASL_CONTINUE = 11;
    private static final int SASL_FINAL = 12;

    private final ClientSocket socket = new ClientSocket();
    private final ByteBuffer input = ByteBuffer.allocate(BUFFER_BYTES);
    private final ByteBuffer output = ByteBuffer.allocate(BUFFER_BYTES / 2);
    private final ResultRow row = new ResultRow(input.array());
    private final ScramClient scram;
    private @Nullable String token;
    private int pendingSyncCount = 1;
    private boolean isInTransaction;

    private PipelinedConnection(DatabaseUrl url) throws IOException {
        // The library refuses an empty password, which is fine for a server that does not ask.
        char[] password = (url.password().isEmpty() ? "unset" : url.password()).toCharArray();
        scram = ScramClient.builder()
                .advertisedMechanisms(List.of("SCRAM-SHA-256"))
                .username(url.user())
                .password(password)
                .build();
    }

    /** Connects and prepares {@code statements}, which {@link #execute} then names by index. */
    public static PipelinedConnection open(DatabaseUrl url, int hostIndex, List<String> statements) throws IOException {
        PipelinedConnection connection = new PipelinedConnection(url);
        try {
            connection.startUp(url, url.getHost(hostIndex), statements);
            return connection;
        } catch (IOException e) {
            connection.close();
            throw new IOException("cannot use " + url.getHost(hostIndex) + ": " + e.getMessage(), e);
        }
    }

    public SelectionKey register(Selector selector, Object attachment) throws IOException {
        return socket.register(selector, attachment);
    }

    /** Returns the session's token, or null if the server is not Lockstep. */
    public @Nullable String token() {
        return token;
    }

    public boolean isInTransaction() {
        return isInTransaction;
    }

    /** Buffers Bind and Execute. A {@code Long} travels as a binary bigint, anything else as text. */
    public void execute(int statementIndex, Object... parameters) {
        int start = beginMessage('B');
        putString("");
        putStatementName(statementIndex);
        output.putShort((short) 1).putShort((short) 1).putShort((short) parameters.length);
        for (Object parameter : parameters) {
            if (parameter instanceof Long number) {
                output.putInt(Long.BYTES).putLong(number);
            } else {
                putLengthPrefixed(parameter.toString());
            }
        }
        output.putShort((short) 0);
        endMessage(start);
        start = beginMessage('E');
        putString("");
        output.putInt(0);
        endMessage(start);
    }

    public void sync() {
        endMessage(beginMessage('S'));
        pendingSyncCount++;
    }

    /** Writes buffered messages, and returns whether the socket took them all. */
    public boolean flush() throws IOException {
        boolean isComplete = socket.write(output.flip());
        output.compact();
        return isComplete;
    }

    /** Reads once, and dispatches the complete messages. */
    public void receive(ResponseListener listener) throws IOException {
        if (!socket.read(input)) {
            throw new EOFException("the server closed the connection");
        }
        input.flip();
        while (input.remaining() > Integer.BYTES && input.remaining() > input.getInt(input.position() + 1)) {
            byte type = input.get();
            int end = input.position() + input.getInt();
            dispatch(type, end, listener);
            input.position(end);
        }
        input.compact();
    }

    @Override
    public void close() throws IOException {
        socket.close();
    }

    private void startUp(DatabaseUrl url, HostAndPort host, List<String> statements) throws IOException {
        if (url.options().requiresChannelBinding()) {
            throw new IOException("the load generator does not support channel_binding=require");
        }
        socket.connect(host, url.options());
        output.putInt(0).putInt(PROTOCOL_VERSION);
        List.of("user", url.user(), "database", url.database(), "TimeZone", "UTC", "")
                .forEach(this::putString);
        endMessage(0);
        awaitReady();
        for (int index = 0; index < statements.size(); index++) {
            int start = beginMessage('P');
            putStatementName(index);
            putString(statements.get(index));
            output.putShort((short) 0);
            endMessage(start);
        }
        sync();
        awaitReady();
    }

    private void awaitReady() throws IOException {
        while (pendingSyncCount > 0) {
            flush();
            receive((sqlState, message) -> {
                throw new IOException(message + " (" + sqlState + ")");
            });
        }
    }

    private void dispatch(byte type, int end, ResponseListener listener) throws IOException {
        switch (type) {
            case 'D' -> listener.onRow(row.wrap(input));

            case 'R' ->
                authenticate(
                        input.getInt(), new String(input.array(), input.position(), end - input.position(), UTF_8));
            case 'S' -> token = readString().equals("lockstep.token") ? readString() : token;
            case 'E' -> {
                Map<Character, String> fields = new HashMap<>();
                for (byte code = input.get(); code != 0; code = input.get()) {
                    fields.put((char) code, readString());
                }
                listener.onError(fields.getOrDefault('C', ""), fields.getOrDefault('M', ""));
            }
            case 'Z' -> {
                isInTransaction = input.get() != 'I';
                pendingSyncCount--;
                listener.onReady();
            }
            default -> {}
        }
    }

    private void authenticate(int request, String data) throws IOException {
        try {
            switch (request) {
                case AUTHENTICATION_OK -> {}
                case SASL_START -> {
                    int start = beginMessage('p');
                    putString(scram.getScramMechanism().getName());
                    putLengthPrefixed(scram.clientFirstMessage().toString());
                    endMessage(start);
                }
                case SASL_CONTINUE -> {
                    scram.serverFirstMessage(data);
                    int start = beginMessage('p');
                    output.put(scram.clientFinalMessage().toString().getBytes(UTF_8));
                    endMessage(start);
                }
                case SASL_FINAL -> scram.serverFinalMessage(data);
                default -> throw new IOException("authentication method " + request + " is not supported");
            }
        } catch (ScramException e) {
            throw new IOException("authentication failed: " + e.getMessage(), e);
        }
    }

    private int beginMessage(char type) {
        return output.put((byte) type).putInt(0).position() - Integer.BYTES;
    }

    private void endMessage(int lengthOffset) {
        output.putInt(lengthOffset, output.position() - lengthOffset);
    }

    private void putStatementName(int index) {
        output.put((byte) ('a' + index)).put((byte) 0);
    }

    private void putString(String text) {
        output.put(text.getBytes(UTF_8)).put((byte) 0);
    }

    private void putLengthPrefixed(String text) {
        byte[] bytes = text.getBytes(UTF_8);
        output.putInt(bytes.length).put(bytes);
    }

    private String readString() {
        int start = input.position();
        int length = 0;
        while (input.get() != 0) {
            length++;
        }
        return new String(input.array(), start, length, UTF_8);
    }
}
