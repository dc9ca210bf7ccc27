package io.lockstep.testing.simulator;

import static com.google.common.base.Preconditions.checkState;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.lockstep.runtime.Cancellable;
import io.lockstep.simulation.SimulatedConnection;
import io.lockstep.simulation.Simulation;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.StringJoiner;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** A PostgreSQL protocol client on a simulated connection. */
public final class SqlClient implements SimulatedConnection.Client {
    public static final String CONNECTION_FAILURE = "08006";
    public static final Duration NO_TIMEOUT = Duration.ofDays(1);
    private static final int HEADER_BYTES = 5;

    private final SimulatedCluster cluster;
    private final int nodeId;
    private final Simulation simulation;
    private final SimulatedConnection connection;
    private final ByteBuf input = Unpooled.buffer();
    private final Map<String, String> preparedNames = new HashMap<>();
    private int preparedCount;
    private List<List<String>> results = new ArrayList<>();
    private List<String> rows = new ArrayList<>();
    private List<String> tags = new ArrayList<>();
    private List<String> notices = new ArrayList<>();
    private final List<Integer> describedColumnCounts = new ArrayList<>();
    private Consumer<String> copyListener = row -> rows.add(row);
    private byte[] backendKey;
    private Map<Character, String> errorFields = new HashMap<>();
    private Consumer<Response> callback;
    private final ArrayDeque<Consumer<Response>> laterCallbacks = new ArrayDeque<>();
    private Cancellable timeout = Cancellable.NONE;
    private boolean started;
    private String token = "";

    /** A statement with integer parameters {@code $1} to {@code $9}. */
    public record Statement(String sql, long... parameters) {
        public String inlineParameters() {
            String text = sql;
            for (int i = 0; i < parameters.length; i++) {
                text = text.replace("$" + (i + 1), Long.toString(parameters[i]));
            }
            return text;
        }
    }

    /**
     * The answer to one request.
     *
     * @param results the rows of each completed statement or suspended portal, as comma-separated text
     * @param tags the command tag of each completed statement
     * @param sqlState the code of the error, or null
     */
    public record Response(
            List<List<String>> results, List<String> tags, List<String> notices, String sqlState, String message) {
        /** The errors that a fault may cause. */
        private static final Set<String> TRANSIENT_ERRORS =
                Set.of(CONNECTION_FAILURE, "08007", "40001", "53000", "53100", "55P03", "57P01", "57P03");

        public boolean isSuccess() {
            return sqlState == null;
        }

        public boolean isTransientError() {
            return !isSuccess() && TRANSIENT_ERRORS.contains(sqlState);
        }

        public boolean isOutcomeUnknown() {
            return "08007".equals(sqlState) || CONNECTION_FAILURE.equals(sqlState);
        }
    }

    SqlClient(SimulatedCluster cluster, int nodeId) {
        this(cluster, nodeId, "");
    }

    public SqlClient(SimulatedCluster cluster, int nodeId, String startupOptions) {
        this(cluster, nodeId, new FrontendMessages().addStartup(startupOptions));
    }

    private SqlClient(SimulatedCluster cluster, int nodeId, FrontendMessages firstMessage) {
        this.cluster = cluster;
        this.nodeId = nodeId;
        this.simulation = cluster.simulation();
        this.connection = simulation
                .node(nodeId)
                .process()
                .connect(cluster.getNode(nodeId).clientAcceptor(), this);
        connection.send(firstMessage.toByteArray());
    }

    String token() {
        return token;
    }

    public boolean isClosed() {
        return connection.isClosed();
    }

    /** Sends the statements as one simple query or as one pipeline of prepared statements, at random. */
    public void execute(List<Statement> statements, Duration responseTimeout, Consumer<Response> onResponse) {
        execute(statements, simulation.random().nextBoolean(), responseTimeout, onResponse);
    }

    public void execute(
            List<Statement> statements,
            boolean isSimpleQuery,
            Duration responseTimeout,
            Consumer<Response> onResponse) {
        FrontendMessages messages = new FrontendMessages();
        if (isSimpleQuery) {
            messages.addQuery(
                    statements.stream().map(Statement::inlineParameters).collect(Collectors.joining(";")));
        } else {
            statements.forEach(statement -> addExtendedQuery(messages, statement));
            messages.addSync();
        }
        sendRequest(messages, responseTimeout, onResponse);
    }

    /** Sends {@code messages}, which must cause exactly one ReadyForQuery. */
    public void sendRequest(FrontendMessages messages, Duration responseTimeout, Consumer<Response> onResponse) {
        checkState(callback == null, "a request is in flight");
        callback = onResponse;
        describedColumnCounts.clear();
        timeout = simulation.schedule(isClosed() ? 0 : responseTimeout.toNanos(), this::close);
        connection.send(messages.toByteArray());
    }

    /** Sends {@code statement} and a Sync without waiting for the responses to earlier requests. */
    void executePipelined(Statement statement, Consumer<Response> onResponse) {
        FrontendMessages messages = new FrontendMessages();
        addExtendedQuery(messages, statement);
        if (callback == null) {
            callback = onResponse;
        } else {
            laterCallbacks.add(onResponse);
        }
        connection.send(messages.addSync().toByteArray());
    }

    /** Returns the number of columns in each RowDescription of the last request. */
    List<Integer> getDescribedColumnCounts() {
        return describedColumnCounts;
    }

    /** Sends more of the request in flight, such as the end of its COPY data. */
    void continueRequest(FrontendMessages messages) {
        connection.send(messages.toByteArray());
    }

    /** Sends a CancelRequest on a second connection, unless this one is closed or has not started. */
    public void sendCancelRequest() {
        if (backendKey != null && !isClosed() && cluster.acceptsClients(nodeId)) {
            var _ = new SqlClient(cluster, nodeId, new FrontendMessages().addCancelRequest(backendKey));
        }
    }

    /** Passes the rows of {@code COPY TO} to {@code listener} as they arrive, and omits them from the response. */
    public void setCopyListener(Consumer<String> listener) {
        copyListener = listener;
    }

    /** Reads nothing for {@code duration}, so that the server's output buffer can fill. */
    public void pauseReading(Duration duration) {
        connection.setReading(false);
        simulation.schedule(duration.toNanos(), () -> connection.setReading(true));
    }

    public void close() {
        connection.close();
        onClosed();
    }

    @Override
    public void onData(byte[] bytes) {
        input.writeBytes(bytes);
        while (input.readableBytes() >= HEADER_BYTES && input.readableBytes() > input.getInt(input.readerIndex() + 1)) {
            handleMessage((char) input.readByte(), input.readSlice(input.readInt() - Integer.BYTES));
        }
        input.discardSomeReadBytes();
    }

    @Override
    public void onClosed() {
        errorFields.putIfAbsent('C', CONNECTION_FAILURE);
        completeRequest();
    }

    private void handleMessage(char type, ByteBuf body) {
        switch (type) {
            case 'T' -> describedColumnCounts.add(body.readUnsignedShort());
            case 'D' -> rows.add(readRow(body));
            case 'd' -> copyListener.accept(body.toString(UTF_8).stripTrailing());
            case 'C' -> {
                tags.add(readString(body));
                completeResult();
            }
            case 's' -> completeResult();
            case 'E' -> readFields(body).forEach(errorFields::putIfAbsent);
            case 'N' -> notices.add(readFields(body).get('M'));
            case 'K' -> backendKey = ByteBufUtil.getBytes(body);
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

    private void completeResult() {
        results.add(rows);
        rows = new ArrayList<>();
    }

    private void completeRequest() {
        Response response = new Response(results, tags, notices, errorFields.get('C'), errorFields.get('M'));
        Consumer<Response> completed = callback;
        callback = laterCallbacks.poll();
        results = new ArrayList<>();
        rows = new ArrayList<>();
        tags = new ArrayList<>();
        notices = new ArrayList<>();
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

    private void addExtendedQuery(FrontendMessages messages, Statement statement) {
        String name = preparedNames.computeIfAbsent(statement.sql(), sql -> {
            String newName = "s" + preparedCount++;
            messages.addParse(newName, sql);
            return newName;
        });
        messages.addBind("", name, statement.parameters()).addExecute("", 0);
    }

    private static Map<Character, String> readFields(ByteBuf body) {
        Map<Character, String> fields = new HashMap<>();
        for (byte field = body.readByte(); field != 0; field = body.readByte()) {
            fields.put((char) field, readString(body));
        }
        return fields;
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
