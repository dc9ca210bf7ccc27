package io.lockstep.view.read;

import static java.util.Objects.requireNonNull;

import io.lockstep.protocol.stream.Frame;
import io.lockstep.protocol.view.Page;
import io.lockstep.protocol.view.ReadRequest;
import io.lockstep.runtime.TuningConfig;
import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.sql.type.SqlType;
import io.lockstep.storage.KeyCodec;
import io.lockstep.view.ViewModel;
import io.lockstep.view.memory.Arena;
import io.lockstep.view.memory.EpochReclaimer;
import io.lockstep.view.table.IndexTables;
import io.lockstep.view.table.VersionedTable;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.openjdk.jmh.annotations.Benchmark;
import org.openjdk.jmh.annotations.BenchmarkMode;
import org.openjdk.jmh.annotations.Fork;
import org.openjdk.jmh.annotations.Measurement;
import org.openjdk.jmh.annotations.Mode;
import org.openjdk.jmh.annotations.Param;
import org.openjdk.jmh.annotations.Scope;
import org.openjdk.jmh.annotations.Setup;
import org.openjdk.jmh.annotations.State;
import org.openjdk.jmh.annotations.TearDown;
import org.openjdk.jmh.annotations.Warmup;

/**
 * Measures the tables and the page scanner alone, on one thread that alternates between applying a cut and reading, in
 * the proportions of one of three nodes under {@code lockstep bench}. The stages evict each other from the processor's
 * caches, so they are one benchmark, and {@link StageProfiler} reports each. An old cut stays pinned, as it does during an
 * audit. docs/view-storage.md has the command.
 */
@State(Scope.Thread)
@BenchmarkMode(Mode.SingleShotTime)
@Warmup(iterations = 25, batchSize = 1000)
@Measurement(iterations = 15, batchSize = 1000)
@Fork(
        value = 1,
        jvmArgs = {
            "-Xms1g",
            "-Xmx1g",
            "-XX:+UseZGC",
            "-XX:+UseCompactObjectHeaders",
            "--enable-native-access=ALL-UNNAMED"
        })
public class ViewStorageBenchmark {

    private static final int CUSTOMERS_PER_LOAD_CUT = 250;
    private static final int WRITES_PER_CUT = 36;
    private static final int READS_PER_CUT = 160;
    private static final int HISTORY_TICKS = 10;
    private static final int LOAD_CUTS_PER_TICK = 2;
    private static final int CUTS_PER_TICK = 50;
    private static final int CUTS_PER_SCAN = 100;
    private static final int ROWS_PER_FRAME = 1000;
    private static final int ROWS_PER_SCAN = 10_000;

    /** {@code countPerCut} reads of at most 20 rows. */
    private record PageType(String name, IndexTables tables, ReadProgram program, LongSupplier keys, int countPerCut) {}

    @Param("200000")
    public int customerCount;

    @Param({"false", "true"})
    public boolean isBinary;

    /** What a node of 24g gives its views. At 2048 the data fit, but no encoded heads do. */
    @Param("6144")
    public int memoryMebibytes;

    private final ByteWriter output = new ByteWriter();
    private EpochReclaimer reclaimer;
    private GuardedReader reader;
    private MarketplaceViews views;
    private PageType history;
    private List<PageType> pages;
    private long cut = ViewModel.START_CUT;
    private long pinnedCut;

    @Setup
    public void loadOrders() {
        reclaimer = new EpochReclaimer(new Arena(32 << 20, (long) memoryMebibytes << 20));
        reader = new GuardedReader(reclaimer, false, GuardedReader.DEFAULT_MEMORY_BYTES, TuningConfig.DEFAULT);
        views = new MarketplaceViews(customerCount, reclaimer);
        double orderCount = 0;
        long applyNanos = 0;
        for (long rank = 1; rank <= customerCount; rank++) {
            orderCount += views.loadCustomer(rank * 2_654_435_761L % customerCount + 1);
            if (rank % CUSTOMERS_PER_LOAD_CUT == 0) {
                List<List<Frame>> frames = takeFrames();
                long startNanos = System.nanoTime();
                applyCut(frames, LOAD_CUTS_PER_TICK);
                applyNanos += System.nanoTime() - startNanos;
            }
        }
        System.out.printf(
                "%nLoad, per order and index: %.2f us, %.1f bytes%n",
                applyNanos / 1e3 / (2 * orderCount), reclaimer.getArena().getAllocatedBytes() / (2 * orderCount));
        pinnedCut = cut - 1;
        history = createPageType(views.history, views::drawCustomer, 35);
        pages = List.of(
                createPageType(views.productPage, views::drawProduct, 50),
                history,
                createPageType(views.dashboard, views::drawSeller, 15));
    }

    @Benchmark
    public void runCut() {
        IntStream.range(0, WRITES_PER_CUT).forEach(_ -> views.addWrite());
        List<List<Frame>> frames = takeFrames();
        StageProfiler.measureStage("write", WRITES_PER_CUT, () -> applyCut(frames, CUTS_PER_TICK));
        pages.forEach(this::readPages);
        if (cut % CUTS_PER_SCAN == 0) {
            StageProfiler.measureStage("scanned row", ROWS_PER_SCAN, this::scanHistories);
            applySortedRuns();
        }
    }

    /** Measures what a build and a flat fan-out apply: insertions, then deletions, each in index order. */
    private void applySortedRuns() {
        var index = new BenchmarkIndex("run", reclaimer, 2, List.of(SqlType.BIGINT, SqlType.BIGINT, SqlType.TEXT));
        for (int weight : new int[] {1, -1}) {
            List<Frame> frames = new ArrayList<>();
            for (long id = 1; id <= ROWS_PER_SCAN; id++) {
                index.addOrder(weight, 1L, Long.MAX_VALUE - id, "a row as long as an order's");
                if (id % ROWS_PER_FRAME == 0) {
                    frames.add(index.takeFrame(weight > 0 ? 2 : 3));
                }
            }
            StageProfiler.measureStage(
                    weight > 0 ? "sorted insertion" : "sorted deletion",
                    ROWS_PER_SCAN,
                    () -> index.replica.applyCut(frames));
        }
        index.replica.tables.listTables().forEach(VersionedTable::close);
    }

    @TearDown
    public void printMemory() {
        Arena arena = reclaimer.getArena();
        System.out.printf(
                "%nArena: %d MiB allocated, %d MiB reserved%n",
                arena.getAllocatedBytes() >> 20, arena.getReservedBytes() >> 20);
    }

    private PageType createPageType(BenchmarkIndex index, LongSupplier keys, int percent) {
        return new PageType(
                index.name, index.replica.tables, index.compilePageRead(isBinary), keys, READS_PER_CUT * percent / 100);
    }

    private List<List<Frame>> takeFrames() {
        views.finishCut();
        while (reclaimer.getArena().needsSpareSlab()) {
            // A node does this on another thread.
            reclaimer.getArena().addSpareSlab();
        }
        return views.indexes.stream()
                .map(index -> List.of(index.takeFrame(cut)))
                .toList();
    }

    private void applyCut(List<List<Frame>> framesByIndex, int cutsPerTick) {
        for (int i = 0; i < framesByIndex.size(); i++) {
            TestTables replica = views.indexes.get(i).replica;
            replica.applyCut(framesByIndex.get(i));
            if (cut % cutsPerTick == 0) {
                replica.advanceRetention(cut - (long) HISTORY_TICKS * cutsPerTick, pinnedCut);
            }
        }
        cut++;
    }

    private void readPages(PageType page) {
        long limit = page.tables().getLayout().keys().size() == 1 ? ReadRequest.NO_LIMIT : 20;
        ReadRequest[] requests = LongStream.generate(page.keys())
                .limit(page.countPerCut())
                .mapToObj(KeyCodec::encodeValue)
                .map(from -> new ReadRequest(0, from, KeyCodec.prefixEnd(from), false, 0, limit, 0, false))
                .toArray(ReadRequest[]::new);
        StageProfiler.measureStage(page.name(), requests.length, () -> {
            for (ReadRequest request : requests) {
                readPage(page, request);
            }
        });
    }

    private void scanHistories() {
        byte[] from = KeyCodec.encodeValue(cut * 7919 % (customerCount / 2));
        for (var next = new ReadRequest(0, from, null, false, 0, ROWS_PER_SCAN, 0, false); next != null; ) {
            next = readPage(history, next).next();
        }
    }

    private Page readPage(PageType page, ReadRequest request) {
        output.reset();
        return requireNonNull(reader.read(page.program(), page.tables(), request, cut - 1, output));
    }
}
