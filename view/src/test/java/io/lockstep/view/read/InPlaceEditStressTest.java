package io.lockstep.view.read;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ObjectArrays;
import io.lockstep.protocol.view.ReadRequest;
import io.lockstep.runtime.TuningConfig;
import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.sql.type.SqlType;
import io.lockstep.storage.KeyCodec;
import io.lockstep.view.memory.Arena;
import io.lockstep.view.memory.EpochReclaimer;
import io.lockstep.view.table.IndexTables;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/**
 * Races readers against a writer on a few blocks, slots and hints, so that most reads overlap an edit of what they read. The
 * content is a function of the cut, which makes every torn, outdated or premature value visible. {@code -Dstress.cuts} lengthens the run.
 */
class InPlaceEditStressTest {

    private static final int CUT_COUNT = Integer.getInteger("stress.cuts", 100_000);
    private static final int READER_COUNT = 2;
    private static final int CUSTOMER_COUNT = 2;
    private static final int PRODUCT_COUNT = 7;
    private static final int ORDER_COUNT = 60;
    private static final int RETAINED_CUT_COUNT = 100;
    private static final int CUTS_PER_DELETION = 10;
    private static final int CUTS_PER_TICK = 16;
    private static final List<SqlType> TYPES =
            List.of(SqlType.BIGINT, SqlType.BIGINT, SqlType.BIGINT, SqlType.TEXT, SqlType.TEXT);

    private final EpochReclaimer reclaimer = new EpochReclaimer(new Arena(1 << 20, Long.MAX_VALUE));
    private final BenchmarkIndex orders = new BenchmarkIndex(
            "orders", reclaimer, 2, TYPES.subList(0, 4), BenchmarkIndex.createLookup(2, SqlType.TEXT));
    private final AtomicLong checkedReadCount = new AtomicLong();
    private volatile boolean isWriterFinished;

    @Test
    void readersSeeExactlyTheirCut() throws Exception {
        LongStream.rangeClosed(1, ORDER_COUNT).forEach(this::applyCut);
        try (ExecutorService executor = Executors.newFixedThreadPool(READER_COUNT)) {
            List<Future<?>> readers = new ArrayList<>();
            IntStream.range(0, READER_COUNT)
                    .forEach(seed -> readers.add(executor.submit(() -> checkReads(new Random(seed)))));
            try {
                for (long cut = ORDER_COUNT + 1;
                        cut <= CUT_COUNT && readers.stream().noneMatch(Future::isDone); ) {
                    // Pacing the writer by the readers makes them overlap on any number of cores.
                    if (checkedReadCount.get() + RETAINED_CUT_COUNT > cut) {
                        applyCut(cut++);
                    } else {
                        Thread.onSpinWait();
                    }
                }
            } finally {
                isWriterFinished = true;
            }
            for (Future<?> reader : readers) {
                reader.get();
            }
        }
    }

    /** Each cut adds the order with its number, and renames a product. Some delete the oldest orders. */
    private void applyCut(long cut) {
        orders.addOrder(1, createOrder(cut));
        LongStream.range(getOldestId(cut - 1), getOldestId(cut)).forEach(id -> orders.addOrder(-1, createOrder(id)));
        orders.putLookup(0, cut % PRODUCT_COUNT, createName(cut));
        orders.replica.applyCut(List.of(orders.takeFrame(cut)));
        if (cut % CUTS_PER_TICK == 0) {
            orders.replica.advanceRetention(cut - RETAINED_CUT_COUNT);
        }
    }

    private void checkReads(Random random) {
        IndexTables tables = orders.replica.tables;
        ReadProgram program = orders.compilePageRead(false);
        var output = new ByteWriter();
        try (var reader =
                new GuardedReader(reclaimer, false, GuardedReader.DEFAULT_MEMORY_BYTES, TuningConfig.DEFAULT)) {
            while (!isWriterFinished) {
                long customer = random.nextInt(CUSTOMER_COUNT);
                int limit = random.nextInt(8) == 0 ? ORDER_COUNT : 4;
                byte[] key = KeyCodec.encodeValue(customer);
                var request =
                        new ReadRequest(0, key, KeyCodec.prefixEnd(key), random.nextInt(4) == 0, 0, limit, 0, false);
                output.reset();
                long cut = Math.max(
                        ORDER_COUNT,
                        tables.getPublishedCut() - (random.nextInt(8) == 0 ? random.nextInt(RETAINED_CUT_COUNT) : 0));
                if (reader.read(program, tables, request, cut, output) != null) {
                    assertThat(output.toByteArray())
                            .as("customer %s at cut %s", customer, cut)
                            .isEqualTo(computePage(customer, request, cut));
                    checkedReadCount.incrementAndGet();
                }
            }
        }
    }

    private static byte[] computePage(long customer, ReadRequest request, long cut) {
        List<Object[]> rows = new ArrayList<>();
        for (long index = 0; index <= cut - getOldestId(cut) && rows.size() < request.limit(); index++) {
            long id = request.isReverse() ? getOldestId(cut) + index : cut - index;
            if (id % CUSTOMER_COUNT == customer) {
                rows.add(ObjectArrays.concat(createOrder(id), createName(cut - (cut - id) % PRODUCT_COUNT)));
            }
        }
        return PageScannerTest.encodeDataRows(rows, TYPES, false);
    }

    private static long getOldestId(long cut) {
        return Math.max(1, cut - cut % CUTS_PER_DELETION - ORDER_COUNT);
    }

    private static Object[] createOrder(long id) {
        return new Object[] {id % CUSTOMER_COUNT, id, id % PRODUCT_COUNT, "x".repeat((int) (id * 31 % 300))};
    }

    private static String createName(long cut) {
        return Long.toString(cut).repeat(1 + (int) (cut % 10));
    }
}
