package io.lockstep.gateway.query;

import com.google.common.collect.Streams;
import io.lockstep.gateway.async.Futures;
import io.lockstep.gateway.session.Session;
import io.lockstep.pgwire.SessionMemory;
import io.lockstep.runtime.async.LoopFuture;
import io.lockstep.runtime.work.WorkMeter;
import io.lockstep.sql.SqlError;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.SqlState;
import io.lockstep.sql.executor.RowPage;
import io.lockstep.sql.executor.RowSource;
import io.lockstep.sql.plan.Plan;
import io.lockstep.storage.PackedArray;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;

/** Adapters between {@link RowSource} and futures. */
public final class RowSources {
    private static final long MAX_COLLECTED_BYTES = 64 << 20;
    private static final int FIXED_VALUE_BYTES = 16;

    private static final String MATERIALIZED_RESULT = "a materialized result";

    private RowSources() {}

    /** Reads all rows into memory, and closes {@code source}. */
    public static LoopFuture<List<Object[]>> collectRows(Session session, RowSource source) {
        List<Object[]> rows = new ArrayList<>();
        AtomicLong byteCount = new AtomicLong();
        return forEachPage(session, source, page -> {
                    long pageBytes = page.stream()
                            .mapToLong(RowSources::estimateRowBytes)
                            .sum();
                    if (byteCount.get() + pageBytes > MAX_COLLECTED_BYTES) {
                        throw new SqlException(
                                SqlState.PROGRAM_LIMIT_EXCEEDED,
                                "a materialized result exceeds " + MAX_COLLECTED_BYTES + " bytes");
                    }
                    session.connection().memory().reserve(pageBytes, MATERIALIZED_RESULT);
                    byteCount.addAndGet(pageBytes);
                    rows.addAll(page);
                    return LoopFuture.DONE;
                })
                .whenComplete((_, _) -> session.connection().memory().release(byteCount.get()))
                .thenApply(_ -> rows);
    }

    /** Returns a source of the result of {@link #collectRows}, which counts as the session's memory until it is closed. */
    public static RowSource holdRows(Session session, List<Object[]> rows) {
        return holdRows(session, rows, RowSource.of(rows));
    }

    /** Counts {@code rows} as the session's memory until {@code source} is closed. Closes it if the memory is refused. */
    static RowSource holdRows(Session session, Iterable<Object[]> rows, RowSource source) {
        long byteCount =
                Streams.stream(rows).mapToLong(RowSources::estimateRowBytes).sum();
        try {
            return holdMemory(session, byteCount, MATERIALIZED_RESULT, () -> source);
        } catch (SqlException e) {
            source.close();
            throw e;
        }
    }

    /** Opens a source that counts as {@code byteCount} of the session's memory until it is closed, or throws 53200. */
    static RowSource holdMemory(Session session, long byteCount, String purpose, Supplier<RowSource> opener) {
        SessionMemory memory = session.connection().memory();
        memory.reserve(byteCount, purpose);
        try {
            return addCloseAction(opener.get(), () -> memory.release(byteCount));
        } catch (RuntimeException e) {
            memory.release(byteCount);
            throw e;
        }
    }

    /** Passes each page to {@code consumer}, and closes {@code source}. */
    public static LoopFuture<Void> forEachPage(
            Session session, RowSource source, Function<List<Object[]>, LoopFuture<Void>> consumer) {
        AtomicBoolean hasMore = new AtomicBoolean(true);
        return Futures.repeatWhile(
                        hasMore::get,
                        () -> session.<RowPage>call(source::fetch).thenCompose(page -> {
                            hasMore.set(!page.isLast());
                            return consumer.apply(page.rows());
                        }))
                .whenComplete((_, _) -> source.close());
    }

    /** Runs {@code plan}, whose only scan reads {@code input}. */
    public static RowSource executeOver(Session session, Plan plan, RowSource input) {
        return ClusterScans.execute(plan, new StatementContext(session, new Object[0]), _ -> input);
    }

    static RowSource openSystemView(StatementContext context, String name) {
        LoopFuture<List<Object[]>> rows = WorkMeter.callOnLoop(() -> context.fetchSystemRows(name));
        return new Adapter(
                (onPage, onError) -> Futures.addCallback(rows, failure -> {
                    if (failure == null) {
                        onPage.accept(new RowPage(rows.resultNow(), true));
                    } else {
                        onError.accept(Futures.toSqlError(failure));
                    }
                }),
                () -> {});
    }

    private static long estimateRowBytes(Object[] values) {
        long byteCount = 0;
        for (Object value : values) {
            if (value instanceof String text) {
                byteCount += text.length();
            } else if (value instanceof byte[] bytes) {
                byteCount += bytes.length;
            } else if (value instanceof PackedArray array) {
                byteCount += array.estimatePackedBytes();
            } else if (!(value instanceof Long) && value instanceof List<?> elements) {
                byteCount += estimateRowBytes(elements.toArray());
            }
        }
        return byteCount + (long) FIXED_VALUE_BYTES * values.length;
    }

    static RowSource mapPages(RowSource source, UnaryOperator<RowPage> mapper) {
        return new Adapter(
                (onPage, onError) -> source.fetch(page -> onPage.accept(mapper.apply(page)), onError), source::close);
    }

    /** Returns the pages of {@code source}, followed by {@code pages}. */
    static RowSource appendPages(RowSource source, List<List<Object[]>> pages) {
        Iterator<List<Object[]>> remaining = pages.iterator();
        AtomicBoolean isSourceFinished = new AtomicBoolean();
        return new Adapter(
                (onPage, onError) -> {
                    if (isSourceFinished.get()) {
                        onPage.accept(new RowPage(remaining.next(), !remaining.hasNext()));
                        return;
                    }
                    source.fetch(
                            page -> {
                                isSourceFinished.set(page.isLast());
                                onPage.accept(new RowPage(page.rows(), page.isLast() && !remaining.hasNext()));
                            },
                            onError);
                },
                source::close);
    }

    static RowSource addCloseAction(RowSource source, Runnable action) {
        return new Adapter(source::fetch, () -> {
            source.close();
            action.run();
        });
    }

    private static final class Adapter implements RowSource {
        private final BiConsumer<Consumer<RowPage>, Consumer<SqlError>> fetcher;
        private final Runnable closeAction;
        private boolean isClosed;

        Adapter(BiConsumer<Consumer<RowPage>, Consumer<SqlError>> fetcher, Runnable closeAction) {
            this.fetcher = fetcher;
            this.closeAction = closeAction;
        }

        @Override
        public void fetch(Consumer<RowPage> onPage, Consumer<SqlError> onError) {
            fetcher.accept(onPage, onError);
        }

        @Override
        public void close() {
            if (!isClosed) {
                isClosed = true;
                closeAction.run();
            }
        }
    }
}
