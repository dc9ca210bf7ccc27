package io.lockstep.pgwire;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.lockstep.runtime.Cancellable;
import io.lockstep.runtime.Connection;
import io.lockstep.runtime.ConnectionHandler;
import io.lockstep.runtime.EventLoop;
import io.lockstep.runtime.async.LoopFuture;
import io.lockstep.runtime.work.Computation;
import io.lockstep.runtime.work.WorkInterruption;
import io.lockstep.runtime.work.WorkMeter;
import io.lockstep.sql.SqlError;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.SqlState;
import io.lockstep.sql.type.ValueCosts;
import io.netty.buffer.ByteBuf;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The server side of one PostgreSQL protocol 3.0 connection: message dispatch, error recovery and backpressure.
 * Messages are handled one at a time, in turns from a {@link DispatchQueue}, and none while the handler is suspended or
 * the client is not reading.
 */
public final class PgConnection implements ConnectionHandler {
    public static final int MAX_MESSAGE_BYTES = 32 << 20;

    private static final Logger LOG = LoggerFactory.getLogger(PgConnection.class);
    private static final int MAX_STARTUP_MESSAGE_BYTES = 10_000;
    private static final int SYNC_MESSAGE_BYTES = 5;
    /** The limit for authenticating, and for transmitting one large message. */
    private static final long TIMEOUT_NANOS = SECONDS.toNanos(60);
    /** A blocked connection still reads this far ahead, to notice a disconnect. */
    private static final int MAX_READ_AHEAD_BYTES = 64 << 10;

    private final Connection connection;
    private final SessionMemory memory;
    private final InputBuffer input;
    private final OutputBuffer output;
    private final QueuedOutput queuedOutput;
    private final MessageReader body = new MessageReader();
    private final StringCache strings;
    private final FrontendDecoder decoder;
    private final EventLoop loop;
    private final DispatchQueue queue;
    private final DispatchQueue.Entry queueEntry = new DispatchQueue.Entry(this::dispatchTurn);
    private final Runnable dispatchTask = this::dispatchAndFlush;
    private final WorkMeter meter = WorkMeter.getCurrent();
    private @Nullable Cancellable timeout;
    private @Nullable StartupHandshake handshake;
    private @Nullable FrontendHandler handler;
    private @Nullable CopyInHandler copyHandler;
    private @Nullable Runnable drainListener;
    private @Nullable Runnable idleListener;
    private final ArrivalTimes arrivals = new ArrivalTimes();
    private int messageType;
    private int remainingTurnMessages;
    private long turnEndUnits;
    private boolean isQueued;
    private boolean isOverloaded;
    private boolean hasOverlappedRequests;
    private boolean isSkippingUntilSync;
    private boolean isSuspended;
    private boolean isCopyPaused;
    private boolean isDispatching;
    private boolean isReading = true;
    private boolean isClosed;

    public PgConnection(Connection connection, EventLoop loop, DispatchQueue queue, BufferPool pool, Backend backend) {
        this.connection = connection;
        this.memory = pool.createSessionMemory();
        this.input = new InputBuffer(pool, memory);
        this.output = new OutputBuffer(connection, pool, memory);
        this.queuedOutput = pool.getQueuedOutput();
        this.strings = pool.strings();
        this.decoder = new FrontendDecoder(body, strings);
        this.loop = loop;
        this.queue = queue;
        this.timeout = loop.schedule(TIMEOUT_NANOS, connection::close);
        this.handshake = new StartupHandshake(connection, input, output, backend);
    }

    public OutputBuffer output() {
        return output;
    }

    public SessionMemory memory() {
        return memory;
    }

    /** See {@link Connection#findClientAddress}. */
    public @Nullable String findClientAddress() {
        return connection.findClientAddress();
    }

    /** Returns whether the current message waited so long for its turn that new work should be refused. */
    public boolean isOverloaded() {
        return isOverloaded;
    }

    public long getReceivedByteCount() {
        return arrivals.getEndOffset();
    }

    /** Returns how many of the received bytes belong to the current message and to earlier ones. */
    public long getDispatchedByteCount() {
        return arrivals.getEndOffset() - input.size();
    }

    /** Returns the arrival that completed the current message. */
    public ArrivalTimes.Arrival findArrival() {
        return arrivals.findArrival(getDispatchedByteCount());
    }

    /** Stops dispatching messages until {@link #resume}. */
    public void suspend() {
        isSuspended = true;
    }

    public void resume() {
        isSuspended = false;
        if (isDispatching || input.size() <= SYNC_MESSAGE_BYTES) {
            dispatchAndFlush();
        } else {
            // The results of the next pipelined requests may be in the same peer frame, and can then share one write.
            loop.execute(dispatchTask);
        }
    }

    /** Shows {@code visitor} the Bind messages that have arrived, as long as only executions lie between them. */
    public void peekBinds(Predicate<BindMessage> visitor) {
        MessageReader reader = new MessageReader();
        BindMessage message = new BindMessage(reader);
        long previousLimit = meter.startBudget();
        try {
            input.peekMessages(
                    reader,
                    type -> type == 'B'
                            ? visitor.test(message.readHeader(strings))
                            : type == 'D' || type == 'E' || type == 'S');
        } catch (SqlException | WorkInterruption _) {
            // The message fails again, or moves off the loop, when it is dispatched.
        } finally {
            meter.endBudget(previousLimit);
        }
    }

    /** Returns whether the current message is of the extended protocol, and is not directly followed by a received Sync. */
    public boolean isInPipeline() {
        return messageType != 'Q' && !input.isSyncNext();
    }

    /** Returns whether the client has ever sent a request before the previous one was answered, so that one delays the others. */
    public boolean overlapsRequests() {
        return hasOverlappedRequests || input.hasMessageAfterSync();
    }

    /** Sends all output, and runs {@code listener} once the client can take more, which may be at once. */
    public void drain(Runnable listener) {
        flushNow();
        if (connection.isWritable()) {
            listener.run();
        } else {
            drainListener = listener;
        }
    }

    /** Throws 53200 if the node holds too much unread output for a result that has filled one buffer to continue. */
    public void checkOutputCapacity() {
        queuedOutput.checkCapacity();
    }

    /** Sends CopyInResponse, and passes messages to {@code receiver} until the copy ends or an error is sent. */
    public void startCopyIn(boolean isBinary, int columnCount, CopyInHandler receiver) {
        BackendMessages.writeCopyInResponse(output.writer(), isBinary, columnCount);
        copyHandler = receiver;
        isCopyPaused = false;
        flushNow();
        dispatchAndFlush();
    }

    /** Stops or continues the delivery of COPY data, which {@link #suspend} does not affect. */
    public void setCopyPaused(boolean isPaused) {
        isCopyPaused = isPaused;
        if (!isPaused) {
            dispatchAndFlush();
        }
    }

    public void stopCopyIn() {
        copyHandler = null;
    }

    /**
     * Reports the failure of the current message.
     *
     * @return true if the caller must send ReadyForQuery now, false if messages are discarded until the next Sync
     */
    public boolean sendError(SqlError error) {
        BackendMessages.writeError(output.writer(), "ERROR", error);
        output.requestFlush();
        copyHandler = null;
        isSkippingUntilSync = messageType != 'Q' && messageType != 'S' && messageType != 'F';
        return !isSkippingUntilSync;
    }

    /** Makes the next error count as that of an earlier Execute, so that the current message is discarded too. */
    public void attributeErrorToExecute() {
        messageType = 'E';
    }

    /** Runs {@code listener} whenever every request that has arrived is answered, which may be at once. */
    public void setIdleListener(Runnable listener) {
        idleListener = listener;
        notifyIfIdle();
    }

    private void notifyIfIdle() {
        if (idleListener != null
                && !isBlocked()
                && copyHandler == null
                && input.size() == 0
                && (messageType == 0 || messageType == 'Q' || messageType == 'S')) {
            idleListener.run();
        }
    }

    /** Sends a FATAL error and closes the connection. */
    public void terminate(SqlError error) {
        BackendMessages.writeError(output.writer(), "FATAL", error);
        flushNow();
        close();
    }

    @Override
    public void onData(ByteBuf bytes) {
        try {
            if (!isClosed) {
                arrivals.addArrival(bytes.readableBytes(), loop.nowNanos(), getDispatchedByteCount());
                input.append(bytes);
            }
        } finally {
            bytes.release();
        }
        dispatchMessages();
    }

    @Override
    public void onReadComplete() {
        if (!isClosed) {
            output.flush();
        }
    }

    @Override
    public void onWritable() {
        if (output.isSendingBacklog()) {
            return;
        }
        output.sendBacklog();
        if (!connection.isWritable()) {
            return;
        }
        Runnable listener = drainListener;
        drainListener = null;
        if (listener != null) {
            listener.run();
        }
        dispatchAndFlush();
    }

    @Override
    public void onQueuedOutputChanged(int addedBytes) {
        queuedOutput.recordChange(connection, addedBytes);
    }

    @Override
    public void onClosed() {
        if (isQueued) {
            // A client may close its socket right after its last statement.
            dispatchTurn(false);
        }
        release();
    }

    private void release() {
        isClosed = true;
        cancelTimeout();
        memory.close();
        FrontendHandler closedHandler = handler;
        handler = null;
        if (closedHandler != null) {
            closedHandler.onDisconnect();
        }
    }

    private void close() {
        connection.close();
        release();
    }

    private void flushNow() {
        output.requestFlush();
        onReadComplete();
    }

    private void dispatchAndFlush() {
        if (!isDispatching) {
            dispatchMessages();
            onReadComplete();
        }
    }

    private int dispatchTurn(boolean isLate) {
        isQueued = false;
        isOverloaded = isLate;
        remainingTurnMessages = DispatchQueue.MAX_MESSAGES_PER_TURN;
        try {
            int messageCount = dispatchMessages();
            onReadComplete();
            return messageCount;
        } catch (RuntimeException e) {
            LOG.error("Closing a client connection", e);
            close();
            return 0;
        } finally {
            isOverloaded = false;
        }
    }

    /** Ends the turn unless the handler is suspended in it, and asks for the next if a message is waiting. */
    private void finishTurn() {
        if (!isBlocked() && handshake == null) {
            isQueued = remainingTurnMessages == 0 && input.size() > 0;
            remainingTurnMessages = 0;
            if (isQueued) {
                queue.add(queueEntry, input.isShort());
            }
        }
    }

    private boolean isBlocked() {
        return (copyHandler == null ? isSuspended : isCopyPaused) || isQueued || isClosed || !connection.isWritable();
    }

    /** Returns the number of messages dispatched. */
    private int dispatchMessages() {
        int messageCount = 0;
        turnEndUnits = meter.getTotalUnits() + WorkMeter.BUDGET_UNITS;
        isDispatching = true;
        try {
            for (; !isBlocked() && dispatchNextMessage(); messageCount++) {
                if (output.isFull()) {
                    flushNow();
                }
            }
        } catch (SqlException e) {
            LOG.debug("Closing a client connection: {}", e.getMessage());
            terminate(e.error());
        } finally {
            isDispatching = false;
        }
        body.clear();
        if (!input.tryRetainRemainder() && !isClosed) {
            terminate(memory.createExhaustedError(input.size(), "unprocessed messages")
                    .error());
        }
        finishTurn();
        notifyIfIdle();
        boolean shouldRead = input.size() < MAX_READ_AHEAD_BYTES || !isBlocked();
        if (shouldRead != isReading && !isClosed) {
            isReading = shouldRead;
            connection.setReading(shouldRead);
        }
        return messageCount;
    }

    private boolean dispatchNextMessage() {
        if (handshake != null) {
            return continueHandshake(handshake);
        }
        if (remainingTurnMessages == 0 || meter.getTotalUnits() > turnEndUnits) {
            remainingTurnMessages = 0;
            return false;
        }
        int type = input.readMessage(true, MAX_MESSAGE_BYTES, body);
        if (type == InputBuffer.INCOMPLETE) {
            if (timeout == null && input.hasReservation()) {
                timeout = loop.schedule(TIMEOUT_NANOS, connection::close);
            }
            return false;
        }
        cancelTimeout();
        remainingTurnMessages--;
        SqlException refusal = input.takeRefusal();
        if (type == 'X') {
            flushNow();
            close();
        } else if (copyHandler != null) {
            dispatchCopyMessage(type, refusal, copyHandler);
        } else if (refusal != null && (type == 'd' || type == 'f')) {
            // The rest of a COPY that has already reported its error.
            return true;
        } else if (!isSkippingUntilSync || type == 'S') {
            isSkippingUntilSync = false;
            messageType = type;
            hasOverlappedRequests |= (type == 'S' || type == 'Q') && input.size() > 0;
            FrontendHandler receiver = requireNonNull(handler);
            try {
                if (refusal != null) {
                    receiver.onError(refusal);
                } else if ((type == 'Q' || type == 'P') && body.remaining() > InputBuffer.LARGE_MESSAGE_BYTES) {
                    decodeOffLoop(type, body.detach(body.remaining()));
                } else if (!decoder.tryDispatch(type, receiver)) {
                    terminate(new SqlError(SqlState.PROTOCOL_VIOLATION, "invalid frontend message type " + type));
                }
            } catch (RuntimeException | StackOverflowError e) {
                receiver.onError(e);
            }
        }
        return true;
    }

    private void decodeOffLoop(int type, MessageReader message) {
        int messageBytes = message.remaining();
        memory.forceReserve(messageBytes);
        suspend();
        Consumer<Consumer<FrontendHandler>> onDecoded = call -> {
            memory.release(messageBytes);
            isSuspended = false;
            FrontendHandler receiver = handler;
            if (receiver != null) {
                isDispatching = true;
                try {
                    call.accept(receiver);
                } catch (RuntimeException | StackOverflowError e) {
                    receiver.onError(e);
                }
                isDispatching = false;
                dispatchAndFlush();
            }
        };
        var _ = Computation.start(
                loop,
                () -> {
                    ValueCosts.chargeEncodedRow(messageBytes);
                    return FrontendDecoder.decodeStatement(type, message, null);
                },
                onDecoded,
                failure -> onDecoded.accept(receiver -> receiver.onError(failure)));
    }

    private boolean continueHandshake(StartupHandshake current) {
        int type = input.readMessage(current.expectsTypedMessage(), MAX_STARTUP_MESSAGE_BYTES, body);
        if (type == InputBuffer.INCOMPLETE) {
            return false;
        }
        advanceHandshake(current, current.handleMessage(type, body));
        return true;
    }

    private void advanceHandshake(StartupHandshake current, StartupHandshake.Outcome outcome) {
        switch (outcome) {
            case IN_PROGRESS -> output.requestFlush();
            case STARTUP_RECEIVED -> authenticateWhenCurrent(current);
            case CLOSED -> close();
            case AUTHENTICATED -> {
                cancelTimeout();
                handler = current.openSession(this);
                handshake = null;
            }
        }
    }

    private void authenticateWhenCurrent(StartupHandshake current) {
        LoopFuture<Void> users = current.awaitCurrentUsers();
        if (users.hasSucceeded()) {
            advanceHandshake(current, current.startAuthentication());
            return;
        }
        suspend();
        users.thenRun(() -> {
                    if (!isClosed) {
                        advanceHandshake(current, current.startAuthentication());
                    }
                })
                .addCallbacks(_ -> resume(), failure -> {
                    if (!isClosed) {
                        terminate(SqlException.convertFailure(failure, "cannot start the session"));
                    }
                });
    }

    private void dispatchCopyMessage(int type, @Nullable SqlException refusal, CopyInHandler receiver) {
        try {
            if (refusal != null) {
                throw refusal;
            }
            switch (type) {
                case 'd' -> {
                    int length = body.remaining();
                    receiver.onCopyData(body.array(), body.skip(length), length);
                }
                case 'c' -> {
                    copyHandler = null;
                    receiver.onCopyDone();
                }
                case 'f' ->
                    throw new SqlException(SqlState.QUERY_CANCELED, "COPY from stdin failed: " + body.readString());
                case 'H', 'S' -> {} // Sent by clients that did not know that the statement was a COPY.
                default ->
                    throw MessageReader.createViolation(
                            "unexpected message type 0x%02X during COPY from stdin".formatted(type));
            }
        } catch (RuntimeException e) {
            copyHandler = null;
            receiver.onCopyFail(e);
        }
    }

    private void cancelTimeout() {
        if (timeout != null) {
            timeout.cancel();
            timeout = null;
        }
    }
}
