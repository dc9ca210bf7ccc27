package io.lockstep.audit;

import static java.util.Objects.requireNonNull;

import io.lockstep.protocol.audit.AuditMessage;
import io.lockstep.runtime.EventLoop;
import io.lockstep.runtime.Message;
import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.sql.SqlError;
import io.lockstep.sql.executor.RowPage;
import io.lockstep.sql.executor.RowSource;
import io.lockstep.storage.PackedRows;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.ToIntFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One worker's sending side of an exchange. It starts reading its input at the first request, and pauses while the
 * buffer of any consumer is full. A wide row travels in several pages.
 */
final class ExchangeWriter {
    private static final int PAGE_BYTES = 32 << 10;
    /** The limit of all channels together, unless each would get less than a page. */
    private static final int MAX_BUFFER_BYTES = 768 << 10;

    private final EventLoop loop;
    private final long producerId;
    private final RowSource input;
    private final int columnCount;
    private final int maxChannelBytes;
    private final ToIntFunction<Object[]> partitioner;
    private final List<Channel> channels;
    private @Nullable SqlError failure;
    private boolean isFetching;
    private boolean isInputConsumed;
    private boolean isClosed;

    /** While it is set, another thread may be writing the buffers of the channels. */
    private boolean isPartitioning;

    /** Creates a writer that sends the first {@code columnCount} values of each row to the consumer with the index that {@code partitioner} returns. */
    ExchangeWriter(
            EventLoop loop, RowSource input, int columnCount, int consumerCount, ToIntFunction<Object[]> partitioner) {
        this.loop = loop;
        this.producerId = loop.random().nextLong();
        this.input = input;
        this.columnCount = columnCount;
        this.maxChannelBytes = getMaxChannelBytes(consumerCount);
        this.partitioner = partitioner;
        this.channels = Stream.generate(Channel::new).limit(consumerCount).toList();
    }

    /** Returns the heap of one worker's buffers for both sides of an exchange. */
    static long estimateHeapBytes(int workerCount) {
        return 2L * workerCount * getMaxChannelBytes(workerCount);
    }

    void fetchRows(AuditMessage.FetchRows request, Consumer<Message> responder) {
        Channel channel = channels.get(request.consumerIndex());
        if (request.pageIndex() == channel.sentPageCount) {
            channel.poll.setResponder(responder);
            advance();
        } else if (request.pageIndex() == channel.sentPageCount - 1) {
            responder.accept(requireNonNull(channel.lastPage));
        } else {
            responder.accept(new AuditMessage.Failed(ExchangeReader.WORKER_RESTARTED));
        }
    }

    void sendKeepAlives() {
        channels.forEach(channel -> channel.poll.sendKeepAlive());
    }

    void close() {
        isClosed = true;
        input.close();
    }

    private static int getMaxChannelBytes(int consumerCount) {
        return Math.clamp(MAX_BUFFER_BYTES / consumerCount, PAGE_BYTES, 8 * PAGE_BYTES);
    }

    private void advance() {
        if (isPartitioning || isClosed) {
            return;
        }
        channels.forEach(Channel::sendPageIfReady);
        if (failure == null
                && !isFetching
                && !isInputConsumed
                && channels.stream().allMatch(channel -> channel.rows.size() < maxChannelBytes)) {
            isFetching = true;
            input.fetch(this::partitionPage, this::fail);
        }
    }

    private void partitionPage(RowPage page) {
        isPartitioning = true;
        Runnable onPartitioned = () -> {
            isPartitioning = false;
            isFetching = false;
            isInputConsumed = page.isLast();
            advance();
        };
        WideRows.consumePage(loop, page, this::appendRow, onPartitioned, this::fail);
    }

    private void appendRow(Object[] row) {
        PackedRows.append(channels.get(partitioner.applyAsInt(row)).rows, Arrays.copyOf(row, columnCount));
    }

    private void fail(SqlError error) {
        isPartitioning = false;
        failure = error;
        advance();
    }

    /** The rows for one consumer. */
    private final class Channel {
        private final PendingPoll poll = new PendingPoll();
        private ByteWriter rows = new ByteWriter();
        private AuditMessage.@Nullable ExchangePage lastPage;
        private long sentPageCount;
        /** The part of {@link #rows} that has been sent. While it is not zero, the buffer is full and gets no row. */
        private int sentBytes;

        void sendPageIfReady() {
            if (failure != null) {
                poll.sendResponse(new AuditMessage.Failed(failure));
            } else if (poll.isWaiting() && (isInputConsumed || rows.size() >= PAGE_BYTES)) {
                int end = Math.min(rows.size(), sentBytes + maxChannelBytes);
                int remainingBytes = rows.size() - end;
                lastPage = new AuditMessage.ExchangePage(
                        producerId,
                        Arrays.copyOfRange(rows.array(), sentBytes, end),
                        remainingBytes,
                        isInputConsumed && remainingBytes == 0);
                sentBytes = remainingBytes == 0 ? 0 : end;
                if (remainingBytes == 0) {
                    rows.resetAndTrim(isInputConsumed ? 0 : 2 * maxChannelBytes);
                }
                sentPageCount++;
                poll.sendResponse(lastPage);
            }
        }
    }
}
