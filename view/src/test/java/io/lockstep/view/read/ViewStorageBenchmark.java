package io.lockstep.view.read;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.LinkedListMultimap;
import com.google.common.collect.Multimap;
import com.google.common.math.Quantiles;
import io.lockstep.protocol.layout.IndexLayout;
import io.lockstep.protocol.stream.Frame;
import io.lockstep.protocol.view.ReadRequest;
import io.lockstep.protocol.view.ReadShape;
import io.lockstep.protocol.view.RowEncoding;
import io.lockstep.runtime.TuningConfig;
import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.storage.KeyCodec;
import io.lockstep.view.ViewModel;
import io.lockstep.view.memory.Arena;
import io.lockstep.view.memory.EpochReclaimer;
import io.lockstep.view.table.BlockTable;
import io.lockstep.view.table.IndexTables;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Measures the tables and the page scanner alone, on one thread that alternates between applying a cut and reading, in
 * the proportions of one of three nodes under {@code lockstep bench}. An old cut stays pinned, as it does during an
 * audit. The arguments are the customer count and the round count. docs/view-storage.md has the command.
 */
final class ViewStorageBenchmark {
    private static final int CUSTOMERS_PER_LOAD_CUT = 250;
    private static final int CUTS_PER_ROUND = 1000;
    private static final int WRITES_PER_CUT = 36;
    private static final int READS_PER_CUT = 160;
    private static final int HISTORY_CUTS = 500;
    private static final int CUTS_PER_TICK = 50;

    /** {@code countPerCut} reads of at most 20 rows. */
    private record PageType(String name, IndexTables tables, ReadProgram program, LongSupplier keys, int countPerCut) {}

    private final EpochReclaimer reclaimer = new EpochReclaimer(new Arena(32 << 20, Long.MAX_VALUE));
    private final GuardedReader reader =
            new GuardedReader(reclaimer, false, GuardedReader.DEFAULT_MEMORY_BYTES, TuningConfig.DEFAULT);
    private final ByteWriter output = new ByteWriter();
    private final Map<String, Double> roundMicros = new LinkedHashMap<>();
    private final MarketplaceViews views;
    private long cut = ViewModel.START_CUT;
    private long pinnedCut;

    private ViewStorageBenchmark(int customerCount) {
        views = new MarketplaceViews(customerCount, reclaimer);
    }

    static void main(String[] arguments) {
        int customerCount = Integer.parseInt(arguments[0]);
        var benchmark = new ViewStorageBenchmark(customerCount);
        benchmark.loadOrders(customerCount);
        benchmark.runRounds(Integer.parseInt(arguments[1]), false);
        benchmark.runRounds(Integer.parseInt(arguments[1]), true);
    }

    private void loadOrders(int customerCount) {
        double orderCount = 0;
        for (long rank = 1; rank <= customerCount; rank++) {
            orderCount += views.loadCustomer(rank * 2_654_435_761L % customerCount + 1);
            if (rank % CUSTOMERS_PER_LOAD_CUT == 0) {
                applyCut(1);
            }
        }
        for (BenchmarkIndex index : List.of(views.history, views.dashboard)) {
            // Without checkpoints, every block is dirty.
            IndexTables tables = index.replica.tables;
            System.out.printf(
                    "%s, per order: load %.2f us, spine %.1f bytes, with lookups %.1f bytes, %.3f blocks%n",
                    index.name,
                    requireNonNull(roundMicros.get("write: " + index.name)) / orderCount,
                    tables.getSpine().getBlocks().getDirtyBytes() / orderCount,
                    tables.sumOverBlockTables(BlockTable::getDirtyBytes) / orderCount,
                    tables.sumOverBlockTables(BlockTable::getIdLimit) / orderCount);
        }
        printMemory();
        pinnedCut = cut - 1;
    }

    private void runRounds(int roundCount, boolean isBinary) {
        List<PageType> pages = List.of(
                createPageType(views.productPage, isBinary, views::drawProduct, 50),
                createPageType(views.history, isBinary, views::drawCustomer, 35),
                createPageType(views.dashboard, isBinary, views::drawSeller, 15));
        Multimap<String, Double> micros = LinkedListMultimap.create();
        for (int round = 0; round < roundCount; round++) {
            roundMicros.clear();
            for (int i = 0; i < CUTS_PER_ROUND; i++) {
                IntStream.range(0, WRITES_PER_CUT).forEach(_ -> views.addWrite());
                applyCut(WRITES_PER_CUT * CUTS_PER_ROUND);
                pages.forEach(this::readPages);
            }
            roundMicros.forEach(micros::put);
        }
        System.out.println(isBinary ? "Binary results" : "Text results");
        micros.asMap()
                .forEach((name, values) -> System.out.printf(
                        "  %s: median %.2f us (%.2f to %.2f)%n",
                        name, Quantiles.median().compute(values), Collections.min(values), Collections.max(values)));
        printMemory();
    }

    private static PageType createPageType(BenchmarkIndex index, boolean isBinary, LongSupplier keys, int percent) {
        IndexLayout layout = index.replica.tables.getLayout();
        int width = layout.outputs().size();
        var encoding = new RowEncoding.DataRows(Collections.nCopies(width, isBinary), "UTC");
        var program = new ReadProgram(
                layout, new ReadShape(0, IntStream.range(0, width).boxed().toList(), encoding));
        return new PageType(index.name, index.replica.tables, program, keys, READS_PER_CUT * percent / 100);
    }

    private void applyCut(int writesPerRound) {
        views.finishCut();
        for (BenchmarkIndex index : views.indexes) {
            List<Frame> frames = List.of(index.takeFrame(cut));
            long startNanos = System.nanoTime();
            index.replica.applyCut(frames);
            if (cut % CUTS_PER_TICK == 0) {
                index.replica.advanceRetention(cut - HISTORY_CUTS, pinnedCut);
            }
            recordTime("write", index.name, System.nanoTime() - startNanos, writesPerRound, writesPerRound);
        }
        cut++;
    }

    private void readPages(PageType page) {
        List<ReadRequest> requests = LongStream.generate(page.keys())
                .limit(page.countPerCut())
                .mapToObj(KeyCodec::encodeValue)
                .map(from -> new ReadRequest(0, from, KeyCodec.prefixEnd(from), false, 0, 20, 0, false))
                .toList();
        long startNanos = System.nanoTime();
        for (ReadRequest request : requests) {
            output.reset();
            requireNonNull(reader.read(page.program(), page.tables(), request, cut - 1, output));
        }
        recordTime(
                "read",
                page.name(),
                System.nanoTime() - startNanos,
                page.countPerCut() * CUTS_PER_ROUND,
                READS_PER_CUT * CUTS_PER_ROUND);
    }

    private void recordTime(
            String operation, String indexName, long nanos, int indexCountPerRound, int totalCountPerRound) {
        roundMicros.merge(operation, nanos / 1e3 / totalCountPerRound, Double::sum);
        roundMicros.merge(operation + ": " + indexName, nanos / 1e3 / indexCountPerRound, Double::sum);
    }

    private void printMemory() {
        Arena arena = reclaimer.getArena();
        System.out.printf(
                "Arena: %d MiB allocated, %d MiB reserved%n",
                arena.getAllocatedBytes() >> 20, arena.getReservedBytes() >> 20);
    }
}
