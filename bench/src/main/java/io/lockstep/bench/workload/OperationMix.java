package io.lockstep.bench.workload;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.EvictingQueue;
import io.lockstep.bench.data.Scale;
import io.lockstep.bench.data.ZipfKeys;
import io.lockstep.bench.report.Measure;
import io.lockstep.bench.workload.Writes.OrderLine;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Queue;
import java.util.random.RandomGenerator;

/** Draws the operations of one client thread with Nestmarket's weights and key distributions. */
public final class OperationMix {
    public static final int MAX_CLIENT_COUNT = 4096;
    private static final Instant ID_EPOCH = Instant.parse("2025-01-01T00:00:00Z");
    private static final int MAX_OPEN_ORDERS = 1024;

    private final Scale scale;
    private final RandomGenerator random;
    private final int clientIndex;
    private final ZipfKeys customers;
    private final ZipfKeys products;
    /** Acknowledged orders whose status has not been updated. Each is updated once, so its status is predictable. */
    private final Queue<OrderLine> openOrders = EvictingQueue.create(MAX_OPEN_ORDERS);

    private long lastIdMicros;

    /** Creates the mix of {@code clientIndex}, which is unique among the threads of all processes. */
    public OperationMix(Scale scale, RandomGenerator random, int clientIndex, boolean hasUniformKeys) {
        checkArgument(clientIndex < MAX_CLIENT_COUNT, "a run has at most %s client threads", MAX_CLIENT_COUNT);
        this.scale = scale;
        this.random = random;
        this.clientIndex = clientIndex;
        this.customers = new ZipfKeys(scale.customerCount(), hasUniformKeys ? 0 : 0.6);
        this.products = new ZipfKeys(scale.productCount(), hasUniformKeys ? 0 : 0.99);
    }

    public Operation drawRead() {
        int weight = random.nextInt(2000);
        if (weight < 1000) {
            return drawRead(Measure.PRODUCT_PAGE);
        } else if (weight < 1300) {
            return drawRead(Measure.SELLER_DASHBOARD);
        }
        return drawRead(weight < 1307 ? Measure.WHOLE_HISTORY : Measure.ORDER_HISTORY);
    }

    public Operation drawRead(Measure page) {
        return switch (page) {
            case PRODUCT_PAGE -> new ProductRead(products.drawKey(random));
            case ORDER_HISTORY -> new OrderListRead(Query.ORDER_HISTORY, customers.drawKey(random));
            case WHOLE_HISTORY -> new OrderListRead(Query.WHOLE_HISTORY, customers.drawKey(random));
            case SELLER_DASHBOARD ->
                new OrderListRead(Query.SELLER_DASHBOARD, scale.getSellerId(products.drawKey(random)));
            default -> throw new IllegalArgumentException(page + " is not a page");
        };
    }

    public Write drawWrite() {
        int weight = random.nextInt(150);
        if (weight < 15) {
            return new Writes.Review(customers.drawKey(random), products.drawKey(random), random.nextInt(1, 6));
        } else if (weight < 30) {
            return new Writes.PriceChange(products.drawKey(random), drawPriceCents());
        } else if (weight < 34) {
            return new Writes.NewProduct(generateId(), random.nextLong(scale.sellerCount()) + 1, drawPriceCents());
        } else if (weight < 54 && !openOrders.isEmpty()) {
            return new Writes.StatusUpdate(openOrders.remove(), weight < 38 ? "cancelled" : "shipped");
        }
        return drawCheckout();
    }

    public Operation readBestSeller() {
        return new ProductRead(Scale.BEST_SELLER_ID);
    }

    public Write repriceBestSeller() {
        return new Writes.PriceChange(Scale.BEST_SELLER_ID, drawPriceCents());
    }

    private Write drawCheckout() {
        long customerId = customers.drawKey(random);
        List<OrderLine> lines = new ArrayList<>();
        for (int remaining = random.nextInt(1, 4); remaining > 0; remaining--) {
            long productId = products.drawKey(random);
            int quantity = random.nextInt(1, 4);
            lines.add(new OrderLine(
                    customerId,
                    generateId(),
                    productId,
                    scale.getSellerId(productId),
                    quantity,
                    quantity * drawPriceCents()));
        }
        // PostgreSQL's triggers would deadlock on the summary rows in any other order.
        lines.sort(Comparator.comparingLong(OrderLine::productId));
        return new Writes.Checkout(lines, openOrders::add);
    }

    private long drawPriceCents() {
        return random.nextLong(100, 20_000);
    }

    /** Returns an id that grows with time and differs from those of other clients and earlier runs. */
    private long generateId() {
        lastIdMicros = Math.max(lastIdMicros + 1, ChronoUnit.MICROS.between(ID_EPOCH, Instant.now()));
        return lastIdMicros * MAX_CLIENT_COUNT + clientIndex;
    }
}
