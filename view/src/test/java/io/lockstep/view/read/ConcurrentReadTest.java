package io.lockstep.view.read;

import static org.assertj.core.api.Assertions.assertThat;

import io.lockstep.protocol.stream.Frame;
import io.lockstep.protocol.view.ReadRequest;
import io.lockstep.view.ViewModel;
import io.lockstep.view.memory.Arena;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ConcurrentReadTest {
    private static final int READER_COUNT = 3;
    private static final int CUT_COUNT = 1500;

    private final ViewModel model = new ViewModel(1);
    private final TestTables replica = new TestTables(ViewModel.LAYOUT);
    private final AtomicInteger checkedReadCount = new AtomicInteger();
    private volatile boolean isWriterFinished;

    @Test
    void readersSeeExactCutsWhileWriterSplitsPrunesAndEvicts() throws Exception {
        List<List<Frame>> cuts = IntStream.range(0, CUT_COUNT)
                .mapToObj(i -> model.advanceCut(40, i % 100 < 50 ? 0.8 : 0.15))
                .toList();
        replica.applyCut(cuts.getFirst());
        try (ExecutorService executor = Executors.newFixedThreadPool(READER_COUNT)) {
            List<Future<?>> readers = new ArrayList<>();
            IntStream.range(0, READER_COUNT)
                    .forEach(seed -> readers.add(executor.submit(() -> checkReads(new Random(seed)))));
            try {
                for (int i = 1; i < CUT_COUNT; i++) {
                    writeCut(cuts.get(i));
                    // Pacing the writer by the readers makes them overlap on any number of cores.
                    while (checkedReadCount.get() < 10 * i && readers.stream().noneMatch(Future::isDone)) {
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

    private void writeCut(List<Frame> frames) {
        long cut = frames.getFirst().cut();
        if (cut % 4 == 0) {
            replica.applyCutOffLoop(frames, this::overwriteFreeMemory);
        } else {
            replica.applyCut(frames);
        }
        replica.advanceRetention(cut - cut % 3);
        if (cut % 7 == 0) {
            replica.checkpointAndEvict();
        }
    }

    /** Stands for the other replicas, which share the arena and the reclaimer. */
    private void overwriteFreeMemory() {
        byte[] zeros = new byte[2048];
        for (int length = 0; length < zeros.length; length += 32) {
            for (Arena.Pool pool : Arena.Pool.values()) {
                replica.reclaimer.retire(replica.arena.allocate(pool, zeros, 0, length));
            }
        }
        replica.reclaimer.reclaim();
    }

    private void checkReads(Random random) {
        while (!isWriterFinished) {
            ReadRequest request = ViewModel.drawRequest(random, replica.tables.getPublishedCut(), true);
            byte[] rows = replica.read(ViewModel.SHAPE, request);
            if (rows != null) {
                assertThat(rows).as("cut %s", request.cut()).isEqualTo(model.computeRows(request, request.cut()));
                checkedReadCount.incrementAndGet();
            }
        }
    }
}
