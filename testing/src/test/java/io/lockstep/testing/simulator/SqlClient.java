package io.lockstep.testing.simulator;

import static com.google.common.base.Preconditions.checkState;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.lockstep.runtime.Cancellable;
import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.simulation.SimulatedConnection;
import io.lockstep.simulation.Simulation;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** A PostgreSQL protocol client on a simulated connection, with one request in flight. */
final class SqlClient implements SimulatedConnection.Client {
    static final String CONNECTION_FAILURE = "08006";
    static final Duration NO_TIMEOUT = Duration.ofDays(1);
    private static final int PROTOCOL_VERSION = 3 << 16;
    private static final int HEADER_BYTES = 5;

    private final Simulation simulation;
    private final SimulatedConnection connection;
    private final ByteBuf input = Unpooled.buffer();
    private final ByteWriter output = new ByteWriter();
    private final Map<String, String> preparedNames = new HashMap<>();
    private int preparedCount;
    private List<List<String>> results = new ArrayList<>();
    private List<String> rows = new ArrayList<>();
    private Map<Character, String> errorFields = new HashMap<>();
    private Consumer<Response> callback;
    private Cancellable timeout = Cancellable.NONE;
    private boolean started;
    private String token = "";

    /** A statement with integer parameters {@code $1} to {@code $9}. */
    record Statement(String sql, long... parameters) {
        String inlineParameters() {
            String text = sql;
            for (int i = 0; i < parameters.length; i++) {
                text = text.replace("$" + (i + 1), Long.toString(parameters[i]));
            }
            return text;
        }
    }

    /** The rows of each completed statement, as comma-separated text, and the error if there was one. */
    record Response(List<List<String>> results, String sqlState, String message) {
        boolean isSuccess() {
            return sqlState == null;
        }
    }

    SqlClient(SimulatedCluster cluster, int nodeId) {
        this.simulation = cluster.simulation();
        this.connection = simulation
                .node(nodeId)
                .process()
                .connect(cluster.getNode(nodeId).clientAcceptor(), this);
        output.writeInt(0);
        output.writeInt(PROTOCOL_VERSION);
        writeStrings("user", "lockstep", "database", "lockstep", "");
        output.setInt(0, output.size());
    }

    String token() {
        return token;
    }

    boolean isClosed() {
        return connection.isClosed();
    }

    /** Sends the statements as one simple query or as one pipeline of prepared statements, at random. */
    void execute(List<Statement> statements, Duration responseTimeout, Consumer<Response> onResponse) {
        execute(statements, simulation.random().nextBoolean(), responseTimeout, onResponse);
    }

    void execute(
            List<Statement> statements,
            boolean isSimpleQuery,
            Duration responseTimeout,
            Consumer<Response> onResponse) {
        checkState(callback == null, "a request is in flight");
        callback = onResponse;
        timeout = simulation.schedule(isClosed() ? 0 : responseTimeout.toNanos(), this::close);
        if (isSimpleQuery) {
            String sql = statements.stream().map(Statement::inlineParameters).collect(Collectors.joining(";"));
            writeMessage('Q', () -> writeStrings(sql));
        } else {
            statements.forEach(this::writeExtendedQuery);
            writeMessage('S', () -> {});
        }
        connection.send(output.toByteArray());
        output.reset();
    }

    void close() {
        connection.close();
        onClosed();
    }

    @Override
    public void onData(byte[] bytes) {
        input.writeBytes(bytes);
        while (input.readableBytes() >= HEADER_BYTES && input.readableBytes() > input.getInt(input.readerIndex() + 1)) {
            handleMessage((char) input.readByte(), input.readSlice(input.readInt() - Integer.BYTES));
        }
        input.discardReadBytes();
    }

    @Override
    public void onClosed() {
        errorFields.putIfAbsent('C', CONNECTION_FAILURE);
        completeRequest();
    }

    private void handleMessage(char type, ByteBuf body) {
        switch (type) {
            case 'D' -> rows.add(readRow(body));
            case 'C' -> {
                results.add(rows);
                rows = new ArrayList<>();
            }
            case 'E' -> {
                for (byte field = body.readByte(); field != 0; field = body.readByte()) {
                    errorFields.putIfAbsent((char) field, readString(body));
                }
            }
            case 'S' -> token = readString(body).equals("lockstep.token") ? readString(body) : token;
            case 'Z' -> {
                if (started) {
                    completeRequest();
                }
                started = true;
            }
            default -> {}
        }
    }

    private void completeRequest() {
        Response response = new Response(results, errorFields.get('C'), errorFields.get('M'));
        Consumer<Response> completed = callback;
        callback = null;
        results = new ArrayList<>();
        rows = new ArrayList<>();
        errorFields = new HashMap<>();
        timeout.cancel();
        if (!response.isSuccess()) {
            // The server skips the Parse messages that follow an error.
            preparedNames.clear();
        }
        if (completed != null) {
            completed.accept(response);
        }
    }

    private void writeExtendedQuery(Statement statement) {
        String name = preparedNames.computeIfAbsent(statement.sql(), sql -> {
            String newName = "s" + preparedCount++;
            writeMessage('P', () -> {
                writeStrings(newName, sql);
                output.writeShort(0);
            });
            return newName;
        });
        writeMessage('B', () -> {
            writeStrings("", name);
            output.writeShort(0);
            output.writeShort(statement.parameters().length);
            for (long parameter : statement.parameters()) {
                byte[] text = Long.toString(parameter).getBytes(UTF_8);
                output.writeInt(text.length);
                output.writeBytes(text);
            }
            output.writeShort(0);
        });
        writeMessage('E', () -> {
            writeStrings("");
            output.writeInt(0);
        });
    }

    private void writeMessage(char type, Runnable writeBody) {
        output.writeByte(type);
        int lengthOffset = output.size();
        output.writeInt(0);
        writeBody.run();
        output.setInt(lengthOffset, output.size() - lengthOffset);
    }

    private void writeStrings(String... strings) {
        output.writeBytes((String.join("\0", strings) + "\0").getBytes(UTF_8));
    }

    private static String readString(ByteBuf body) {
        String text = body.readString(body.bytesBefore((byte) 0), UTF_8);
        body.skipBytes(1);
        return text;
    }

    private static String readRow(ByteBuf body) {
        StringJoiner row = new StringJoiner(",");
        for (int remaining = body.readShort(); remaining > 0; remaining--) {
            int length = body.readInt();
            row.add(length < 0 ? "null" : body.readString(length, UTF_8));
        }
        return row.toString();
    }
}
