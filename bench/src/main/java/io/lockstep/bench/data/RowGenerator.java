package io.lockstep.bench.data;

import com.google.common.base.Joiner;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.LongUnaryOperator;
import java.util.function.ObjLongConsumer;
import java.util.random.RandomGenerator;

/** Generates Nestmarket as CSV. The rows of one seller, product or customer depend only on the seed and its rank. */
final class RowGenerator {
    private static final List<String> ADJECTIVES =
            List.of("Handmade", "Vintage", "Ceramic", "Crème brûlée", "Walnut", "Recycled", "Linen");
    private static final List<String> NOUNS =
            List.of("serving bowl set", "desk organiser", "wall hanging", "espresso cup", "tote bag");
    /** Each customer's orders spread over this many id ranges, so that the newest orders are of many customers. */
    private static final long ORDER_ID_RANGE_COUNT = 1 << 22;

    /** A table whose rows come in {@code groupCount} groups, each with one shard key value. */
    record TableSource(
            String name,
            long groupCount,
            String keyColumn,
            LongUnaryOperator keyOfRank,
            ObjLongConsumer<StringBuilder> groupWriter) {}

    private record Order(long productId, int quantity, long paidCents, int variant) {}

    private final Scale scale;
    private final long bestSellerOrderCount;
    private final long seed;
    private final ZipfKeys customers;
    private final ZipfKeys products;

    RowGenerator(Scale scale, long bestSellerOrderCount, long seed) {
        this.scale = scale;
        this.bestSellerOrderCount = bestSellerOrderCount;
        this.seed = new SplittableRandom(seed).nextLong();
        this.customers = new ZipfKeys(scale.customerCount(), 0.3);
        this.products = new ZipfKeys(scale.productCount(), 0.7);
    }

    /** Returns the tables, parents first. */
    List<TableSource> listTables() {
        return List.of(
                new TableSource(
                        "sellers",
                        scale.sellerCount(),
                        "seller_id",
                        id -> id,
                        (csv, id) -> appendRow(csv, id, "Workshop " + id)),
                new TableSource("products", scale.productCount(), "product_id", id -> id, this::appendProduct),
                new TableSource(
                        "customers", scale.customerCount(), "customer_id", customers::getKey, this::appendCustomer),
                new TableSource("orders", scale.customerCount(), "customer_id", customers::getKey, this::appendOrders),
                new TableSource(
                        "reviews", scale.customerCount(), "customer_id", customers::getKey, this::appendReviews));
    }

    private void appendProduct(StringBuilder csv, long id) {
        String name = ADJECTIVES.get((int) (id % ADJECTIVES.size())) + " " + NOUNS.get((int) (id % NOUNS.size()));
        appendRow(csv, id, scale.getSellerId(id), name + " no. " + id, getPriceCents(id), 1);
    }

    private void appendCustomer(StringBuilder csv, long rank) {
        long id = customers.getKey(rank);
        List<Order> orders = generateOrders(rank);
        appendRow(
                csv,
                id,
                "Customer " + id,
                orders.size(),
                orders.stream().mapToLong(Order::paidCents).sum());
    }

    private void appendOrders(StringBuilder csv, long rank) {
        long customerId = customers.getKey(rank);
        List<Order> orders = generateOrders(rank);
        long stride = Math.max(1, ORDER_ID_RANGE_COUNT / orders.size());
        for (int i = 0; i < orders.size(); i++) {
            Order order = orders.get(i);
            int variant = order.variant();
            long orderId = (i * stride + variant % stride) * scale.customerCount() + customerId;
            String orderedAt = LocalDate.ofYearDay(2026, variant % 365 + 1) + " 10:" + (10 + variant % 49) + ":00+00";
            appendRow(
                    csv,
                    customerId,
                    orderId,
                    order.productId(),
                    scale.getSellerId(order.productId()),
                    order.quantity(),
                    order.paidCents(),
                    variant % 37 == 0 ? "cancelled" : "delivered",
                    orderedAt);
        }
    }

    private void appendReviews(StringBuilder csv, long rank) {
        RandomGenerator random = new SplittableRandom(seed - rank);
        LongSet reviewed = new LongOpenHashSet();
        for (int remaining = customers.getShare(rank, scale.reviewCount()); remaining > 0; remaining--) {
            long productId = products.drawKey(random);
            if (reviewed.add(productId)) {
                appendRow(csv, customers.getKey(rank), productId, random.nextInt(1, 6), "As described");
            }
        }
    }

    private List<Order> generateOrders(long rank) {
        RandomGenerator random = new SplittableRandom(seed + rank);
        int bestSellerCount = customers.getShare(rank, bestSellerOrderCount);
        int orderCount = bestSellerCount + customers.getShare(rank, scale.orderCount());
        List<Order> orders = new ArrayList<>(orderCount);
        for (int i = 0; i < orderCount; i++) {
            long productId = i < bestSellerCount ? Scale.BEST_SELLER_ID : products.drawKey(random);
            int quantity = random.nextInt(1, 4);
            orders.add(new Order(
                    productId, quantity, quantity * getPriceCents(productId), random.nextInt(Integer.MAX_VALUE)));
        }
        Collections.shuffle(orders, random);
        return orders;
    }

    private long getPriceCents(long productId) {
        return new SplittableRandom(~seed + productId).nextLong(100, 20_000);
    }

    private static void appendRow(StringBuilder csv, Object... values) {
        Joiner.on(',').appendTo(csv, values).append('\n');
    }
}
