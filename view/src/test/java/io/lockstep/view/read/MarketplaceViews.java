package io.lockstep.view.read;

import static io.lockstep.sql.type.SqlType.BIGINT;
import static io.lockstep.sql.type.SqlType.INTEGER;
import static io.lockstep.sql.type.SqlType.NUMERIC;
import static io.lockstep.sql.type.SqlType.TEXT;
import static io.lockstep.sql.type.SqlType.TIMESTAMPTZ;
import static io.lockstep.view.read.BenchmarkIndex.createLookup;

import com.google.common.collect.EvictingQueue;
import io.lockstep.view.memory.EpochReclaimer;
import java.math.BigDecimal;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.function.LongFunction;

/** Produces the changes that projectors send to the Nestmarket views under the load and the write mix of {@code lockstep bench}. */
final class MarketplaceViews {
    private static final int MAX_OPEN_ORDERS = 1024;
    private static final long START_MICROS = 850_000_000_000_000L;

    private record Order(long customer, long id, long micros, long product, long paidCents) {}

    final BenchmarkIndex history;
    final BenchmarkIndex dashboard;
    final BenchmarkIndex productPage;
    final List<BenchmarkIndex> indexes;

    private final BenchmarkIndex productSales;
    private final BenchmarkIndex sellerTotals;
    private final SplittableRandom random = new SplittableRandom(1);
    private final Queue<Order> openOrders = EvictingQueue.create(MAX_OPEN_ORDERS);
    private final int customerCount;
    private final int productCount;
    private final Counters customerOrders;
    private final Counters productOrders;
    private final Counters sellerOrders;
    private final Counters productVersions;
    private long clockMicros = START_MICROS;

    MarketplaceViews(int customerCount, EpochReclaimer reclaimer) {
        this.customerCount = customerCount;
        productCount = customerCount * 3 / 4;
        customerOrders = new Counters(customerCount);
        productOrders = new Counters(productCount);
        sellerOrders = new Counters(productCount);
        productVersions = new Counters(productCount);
        history = new BenchmarkIndex(
                "order history",
                reclaimer,
                2,
                List.of(BIGINT, BIGINT, TIMESTAMPTZ, TEXT, INTEGER, BIGINT, BIGINT),
                createLookup(0, BIGINT),
                createLookup(6, TEXT, BIGINT, BIGINT),
                createLookup(6, NUMERIC));
        dashboard = new BenchmarkIndex(
                "seller dashboard",
                reclaimer,
                2,
                List.of(BIGINT, BIGINT, BIGINT, TIMESTAMPTZ, TEXT, INTEGER, BIGINT, BIGINT),
                createLookup(7, TEXT, BIGINT, BIGINT),
                createLookup(7, NUMERIC),
                createLookup(0, BIGINT, NUMERIC));
        productPage = new BenchmarkIndex(
                "product page",
                reclaimer,
                1,
                List.of(BIGINT, BIGINT, TEXT, BIGINT, BIGINT),
                createLookup(1, TEXT),
                createLookup(0, BIGINT, NUMERIC),
                createLookup(0, BIGINT));
        productSales = new BenchmarkIndex("product sales", reclaimer, 1, List.of(BIGINT, BIGINT));
        sellerTotals = new BenchmarkIndex("seller totals", reclaimer, 1, List.of(BIGINT, BIGINT, NUMERIC));
        indexes = List.of(history, dashboard, productPage, productSales, sellerTotals);
        for (long product = 1; product <= productCount; product++) {
            productVersions.increment(product);
            productPage.putLookup(0, getSeller(product), "Workshop " + getSeller(product));
            addReview(product);
        }
    }

    /** Adds the initial orders of a customer, 3 in 13 of them of product 1, and returns their count. */
    int loadCustomer(long customer) {
        int orderCount = random.nextInt(45, 86);
        for (int i = 0; i < orderCount; i++) {
            long id = (i * 60_000L + random.nextInt(60_000)) * customerCount + customer;
            long micros = START_MICROS - START_MICROS % 60_000_000 - random.nextLong(500_000) * 60_000_000;
            long product = random.nextInt(13) < 3 ? 1 : drawZipf(productCount, 0.7);
            placeOrder(new Order(customer, id, micros, product, random.nextLong(100, 60_000)), "delivered");
        }
        return orderCount;
    }

    void addWrite() {
        int weight = random.nextInt(150);
        if (weight < 15) {
            addReview(drawProduct());
        } else if (weight < 34) {
            productVersions.increment(drawProduct());
        } else if (weight < 54 && !openOrders.isEmpty()) {
            changeOrder(-1, openOrders.element(), "placed");
            changeOrder(1, openOrders.remove(), "shipped");
        } else {
            addCheckout(drawCustomer());
        }
    }

    /** Adds one net change for each aggregate and product that the cut has changed. */
    void finishCut() {
        customerOrders.drainChanges((customer, _, count) -> history.putLookup(0, customer, count));
        productOrders.drainChanges((product, previousCount, count) -> {
            productPage.putLookup(2, product, count);
            replaceRow(productSales, previousCount, count, value -> new Object[] {product, value});
        });
        sellerOrders.drainChanges((seller, previousCount, count) -> {
            dashboard.putLookup(2, seller, count, BigDecimal.valueOf(count * 19_999));
            replaceRow(sellerTotals, previousCount, count, value ->
                    new Object[] {seller, value, BigDecimal.valueOf(value * 19_999)});
        });
        productVersions.drainChanges((product, previousVersion, version) -> {
            String name = "Handmade desk organiser no. " + product;
            history.putLookup(1, product, name, getPrice(product + version), version);
            dashboard.putLookup(0, product, name, getPrice(product + version), version);
            replaceRow(productPage, previousVersion, version, value ->
                    new Object[] {product, getSeller(product), name, getPrice(product + value), value});
        });
    }

    long drawCustomer() {
        return drawZipf(customerCount, 0.6);
    }

    long drawProduct() {
        return drawZipf(productCount, 0.99);
    }

    long drawSeller() {
        return getSeller(drawProduct());
    }

    private void addCheckout(long customer) {
        for (int remaining = random.nextInt(1, 4); remaining > 0; remaining--) {
            clockMicros += random.nextInt(1, 80);
            long id = (clockMicros - START_MICROS + (1L << 46)) * 4096;
            var order = new Order(customer, id, clockMicros, drawProduct(), random.nextLong(100, 60_000));
            placeOrder(order, "placed");
            openOrders.add(order);
        }
    }

    private void addReview(long product) {
        var score = BigDecimal.valueOf(random.nextLong(100, 501), 2);
        history.putLookup(2, product, score);
        dashboard.putLookup(1, product, score);
        productPage.putLookup(1, product, random.nextLong(1, 200), score);
    }

    private void placeOrder(Order order, String status) {
        changeOrder(1, order, status);
        customerOrders.increment(order.customer());
        productOrders.increment(order.product());
        sellerOrders.increment(getSeller(order.product()));
    }

    private void changeOrder(int weight, Order order, String status) {
        history.addOrder(
                weight, order.customer(), order.id(), order.micros(), status, 2L, order.paidCents(), order.product());
        dashboard.addOrder(
                weight,
                getSeller(order.product()),
                order.id(),
                order.customer(),
                order.micros(),
                status,
                2L,
                order.paidCents(),
                order.product());
    }

    private static void replaceRow(
            BenchmarkIndex index, long previousValue, long value, LongFunction<Object[]> createRow) {
        if (previousValue > 0) {
            index.addRow(-1, createRow.apply(previousValue));
        }
        index.addRow(1, createRow.apply(value));
    }

    private static long getPrice(long seed) {
        return seed * 7919 % 20_000;
    }

    private long getSeller(long product) {
        return (product - 1) * (product - 1) / productCount / 10 + 1;
    }

    private long drawZipf(int count, double skew) {
        long rank = (long) Math.pow((Math.pow(count + 1, 1 - skew) - 1) * random.nextDouble() + 1, 1 / (1 - skew));
        return (rank - 1) * 2_654_435_761L % count + 1;
    }

    /** One counter for each key, with the increments of the current cut. */
    private static final class Counters {
        interface Listener {
            void onChange(long key, long previousValue, long value);
        }

        private final long[] values;
        private final Map<Long, Long> previousValues = new LinkedHashMap<>();

        Counters(int maxKey) {
            values = new long[maxKey + 1];
        }

        void increment(long key) {
            previousValues.putIfAbsent(key, values[(int) key]++);
        }

        void drainChanges(Listener listener) {
            previousValues.forEach((key, previous) -> listener.onChange(key, previous, values[key.intValue()]));
            previousValues.clear();
        }
    }
}
