package io.lockstep.view.read;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.LinkedListMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.Multimap;
import com.google.common.math.Quantiles;
import io.lockstep.protocol.layout.IndexLayout;
import io.lockstep.protocol.stream.ChangeFormat;
import io.lockstep.protocol.stream.Frame;
import io.lockstep.protocol.view.ReadRequest;
import io.lockstep.protocol.view.ReadShape;
import io.lockstep.protocol.view.RowEncoding;
import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.sql.expression.Expression;
import io.lockstep.sql.plan.Plan;
import io.lockstep.sql.type.SqlType;
import io.lockstep.storage.KeyCodec;
import io.lockstep.storage.RowCodec;
import io.lockstep.view.ViewModel;
import io.lockstep.view.table.IndexTables;
import java.lang.management.ManagementFactory;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Measures the tables and the page scanner alone, on one thread, with the layouts and key distributions of the
 * Nestmarket views. The argument is the customer count. docs/view-storage.md has the command.
 */
final class ViewStorageBenchmark {
    private static final SqlType INT = SqlType.BIGINT;
    private static final int ORDERS_PER_CUSTOMER = 50;
    private static final int CHECKOUTS_PER_CUT = 50;
    /** One second at 50,000 checkouts a second. */
    private static final int HISTORY_CUTS = 1000;

    private static final int REQUEST_COUNT = 40_000;
    private static final int ROUND_COUNT = 15;

    private final SplittableRandom random = new SplittableRandom(1);
    private final int customerCount;
    private final int productCount;
    private final int sellerCount;
    private final long[] customerOrderCounts;
    private final long[] unitsSold;
    private final long[] sellerOrderCounts;
    private final Index history = new Index(
            List.of(INT, INT, SqlType.TIMESTAMPTZ, SqlType.TEXT, SqlType.INTEGER, INT, INT),
            createLookup(0, INT),
            createLookup(6, SqlType.TEXT, INT, INT),
            createLookup(6, SqlType.NUMERIC));
    private final Index dashboard = new Index(
            List.of(INT, INT, INT, SqlType.TIMESTAMPTZ, SqlType.TEXT, SqlType.INTEGER, INT, INT),
            createLookup(0, INT, SqlType.NUMERIC),
            createLookup(7, SqlType.TEXT, INT, INT),
            createLookup(7, SqlType.NUMERIC));
    private final Index productPage = new Index(
            List.of(INT, INT, SqlType.TEXT, INT, INT),
            createLookup(0, INT),
            createLookup(1, SqlType.TEXT),
            createLookup(0, INT, SqlType.NUMERIC));
    private final Index productSales = new Index(List.of(INT, INT));
    private final Index sellerTotals = new Index(List.of(INT, INT, SqlType.NUMERIC));
    private long cut = ViewModel.START_CUT;
    private long orderId;

    private ViewStorageBenchmark(int customerCount) {
        this.customerCount = customerCount;
        productCount = customerCount * 3 / 4;
        sellerCount = productCount / 10;
        customerOrderCounts = new long[customerCount + 1];
        unitsSold = new long[productCount + 1];
        sellerOrderCounts = new long[sellerCount + 1];
    }

    static void main(String[] arguments) {
        new ViewStorageBenchmark(Integer.parseInt(arguments[0])).run();
    }

    private void run() {
        addProducts();
        applyCheckouts(customerCount * ORDERS_PER_CUSTOMER);
        for (Index index : List.of(history, dashboard)) {
            System.out.printf(
                    "bytes per order: spine %.1f, with lookups %.1f, with free regions %.1f%n",
                    index.replica.tables.getSpine().getBlocks().getResidentBytes() / (double) orderId,
                    index.replica.arena.getAllocatedBytes() / (double) orderId,
                    index.replica.arena.getReservedBytes() / (double) orderId);
        }
        Multimap<String, Double> micros = LinkedListMultimap.create();
        for (int round = 0; round < ROUND_COUNT; round++) {
            micros.put("order history", timeReads(history, false, this::drawCustomer));
            micros.put("order history, binary", timeReads(history, true, this::drawCustomer));
            micros.put("seller dashboard", timeReads(dashboard, false, () -> getSeller(drawProduct())));
            micros.put("product page", timeReads(productPage, false, this::drawProduct));
            micros.put("checkout", applyCheckouts(REQUEST_COUNT));
        }
        for (int round = 0; round < ROUND_COUNT; round++) {
            micros.put("change in a sorted run", timeSortedRun(round % 2 == 0 ? 1 : -1));
        }
        repriceInEveryCut(0);
        for (int round = 0; round < ROUND_COUNT; round++) {
            micros.put("page repriced in every cut", timeReads(productPage, false, () -> 0));
        }
        micros.asMap()
                .forEach((name, values) -> System.out.printf(
                        "%s: median %.2f us (%.2f to %.2f)%n",
                        name, Quantiles.median().compute(values), Collections.min(values), Collections.max(values)));
    }

    private double timeSortedRun(int weight) {
        LongStream.range(0, REQUEST_COUNT)
                .forEach(
                        id -> history.addRow(weight, -1L, 100_000 + id, 800_000_000_000_000L, "placed", 2L, 9999L, 1L));
        long startNanos = readCpuNanos();
        history.applyCut(cut++);
        return (readCpuNanos() - startNanos) / 1e3 / REQUEST_COUNT;
    }

    private static long readCpuNanos() {
        return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    }

    private void repriceInEveryCut(long product) {
        for (long version = 1; version <= HISTORY_CUTS; version++) {
            if (version > 1) {
                productPage.addRow(
                        -1, product, 1L, "Handmade ceramic storage basket", (version - 1) * 7919 % 20_000, version - 1);
            }
            productPage.addRow(1, product, 1L, "Handmade ceramic storage basket", version * 7919 % 20_000, version);
            productPage.applyCut(cut++);
        }
    }

    private void addProducts() {
        for (long product = 1; product <= productCount; product++) {
            String name = "Handmade ceramic storage basket " + product;
            long price = random.nextLong(100, 20_000);
            var score = BigDecimal.valueOf(random.nextLong(100, 501), 2);
            for (Index index : List.of(history, dashboard)) {
                index.putLookup(1, product, name, price, 1L);
                index.putLookup(2, product, score);
            }
            productPage.addRow(1, product, getSeller(product), name, price, 1L);
            productPage.putLookup(1, getSeller(product), "Seller " + getSeller(product));
            productPage.putLookup(2, product, 7L, score);
        }
    }

    /** Returns the microseconds spent applying one checkout to all views. */
    private double applyCheckouts(int checkoutCount) {
        long elapsedNanos = 0;
        for (int i = 1; i <= checkoutCount; i++) {
            addCheckout();
            if (i % CHECKOUTS_PER_CUT == 0) {
                long startNanos = readCpuNanos();
                List.of(history, dashboard, productPage, productSales, sellerTotals)
                        .forEach(index -> index.applyCut(cut));
                elapsedNanos += readCpuNanos() - startNanos;
                cut++;
            }
        }
        return elapsedNanos / 1e3 / checkoutCount;
    }

    private void addCheckout() {
        long customer = drawCustomer();
        long product = drawProduct();
        long seller = getSeller(product);
        long paidCents = random.nextLong(100, 60_000);
        long time = 800_000_000_000_000L + ++orderId * 1_234_567;
        history.addOrder(customer, orderId, time, "placed", 2L, paidCents, product);
        history.putLookup(0, customer, ++customerOrderCounts[(int) customer]);
        long orderCount = ++sellerOrderCounts[(int) seller];
        dashboard.addOrder(seller, orderId, customer, time, "placed", 2L, paidCents, product);
        dashboard.putLookup(0, seller, orderCount, BigDecimal.valueOf(orderCount * 9999));
        if (orderCount > 1) {
            sellerTotals.addRow(-1, seller, orderCount - 1, BigDecimal.valueOf((orderCount - 1) * 9999));
        }
        sellerTotals.addRow(1, seller, orderCount, BigDecimal.valueOf(orderCount * 9999));
        long units = ++unitsSold[(int) product];
        productPage.putLookup(0, product, units);
        if (units > 1) {
            productSales.addRow(-1, product, units - 1);
        }
        productSales.addRow(1, product, units);
    }

    /** Returns the thread CPU microseconds for one page of at most 20 rows. */
    private static double timeReads(Index index, boolean isBinary, LongSupplier keys) {
        IndexTables tables = index.replica.tables;
        int width = tables.getLayout().outputs().size();
        var encoding = new RowEncoding.DataRows(Collections.nCopies(width, isBinary), "UTC");
        var program = new ReadProgram(
                tables.getLayout(),
                new ReadShape(0, IntStream.range(0, width).boxed().toList(), encoding));
        long[] drawnKeys = LongStream.generate(keys).limit(REQUEST_COUNT).toArray();
        ByteWriter output = new ByteWriter();
        long startNanos = readCpuNanos();
        for (long key : drawnKeys) {
            byte[] from = KeyCodec.encodeValue(key);
            output.reset();
            requireNonNull(index.reader.read(
                    program,
                    tables,
                    new ReadRequest(0, from, KeyCodec.prefixEnd(from), false, 0, 20, 0, false),
                    tables.getPublishedCut(),
                    output));
        }
        return (readCpuNanos() - startNanos) / 1e3 / REQUEST_COUNT;
    }

    private long drawCustomer() {
        return drawZipf(customerCount, 0.6);
    }

    private long drawProduct() {
        return drawZipf(productCount, 0.99);
    }

    private long getSeller(long product) {
        return (product - 1) * (product - 1) / productCount * sellerCount / productCount + 1;
    }

    private long drawZipf(int count, double skew) {
        long rank = (long) Math.pow((Math.pow(count + 1, 1 - skew) - 1) * random.nextDouble() + 1, 1 / (1 - skew));
        return (rank - 1) * 2_654_435_761L % count + 1;
    }

    private static IndexLayout.Lookup createLookup(int referenceColumn, SqlType... valueTypes) {
        return new IndexLayout.Lookup(
                createPlan(Lists.asList(INT, valueTypes)),
                List.of(referenceColumn),
                false,
                IndexLayout.Distribution.REPLICATED);
    }

    private static Plan.Project createPlan(List<SqlType> types) {
        return new Plan.Project(
                new Plan.Values(List.of(), types),
                IntStream.range(0, types.size())
                        .<Expression>mapToObj(i -> new Expression.Column(i, types.get(i)))
                        .toList());
    }

    private static final class Index {
        final TestTables replica;
        final GuardedReader reader;
        final ByteWriter payload = new ByteWriter();

        Index(List<SqlType> spineTypes, IndexLayout.Lookup... lookups) {
            List<SqlType> types = new ArrayList<>(spineTypes);
            Arrays.stream(lookups)
                    .forEach(lookup -> lookup.plan().types().stream().skip(1).forEach(types::add));
            replica = new TestTables(new IndexLayout(
                    createPlan(spineTypes),
                    List.of(),
                    List.of(lookups),
                    createPlan(types).expressions()));
            reader = new GuardedReader(replica.reclaimer, null);
        }

        void addOrder(Object... row) {
            ByteWriter key = new ByteWriter();
            KeyCodec.writeValue(key, row[0]);
            KeyCodec.writeValue(key, row[1], true, true);
            ChangeFormat.writeChange(payload, ChangeFormat.SPINE_CHANNEL, key.toByteArray(), RowCodec.encode(row), 1);
        }

        void addRow(int weight, Object... row) {
            ChangeFormat.writeChange(
                    payload, ChangeFormat.SPINE_CHANNEL, KeyCodec.encodeValue(row[0]), RowCodec.encode(row), weight);
        }

        void putLookup(int lookupIndex, long key, Object... values) {
            ChangeFormat.writeChange(
                    payload,
                    ChangeFormat.FIRST_LOOKUP_CHANNEL + lookupIndex,
                    KeyCodec.encodeValue(key),
                    RowCodec.encode(values),
                    1);
        }

        void applyCut(long cut) {
            replica.applyCut(List.of(new Frame(cut, cut, 0, true, payload.toByteArray())));
            replica.advanceRetention(cut - cut % CHECKOUTS_PER_CUT - HISTORY_CUTS);
            payload.reset();
        }
    }
}
