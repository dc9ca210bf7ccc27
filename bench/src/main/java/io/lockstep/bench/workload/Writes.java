package io.lockstep.bench.workload;

import io.lockstep.bench.report.Measure;
import io.lockstep.bench.wire.PipelinedConnection;
import io.lockstep.bench.wire.ResultRow;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The write transactions of Nestmarket. */
final class Writes {
    private Writes() {}

    record OrderLine(long customerId, long orderId, long productId, long sellerId, long quantity, long paidCents) {}

    static final class Checkout implements Write {
        private final List<OrderLine> lines;
        private final Consumer<OrderLine> onPlaced;
        private long orderCount;

        Checkout(List<OrderLine> lines, Consumer<OrderLine> onPlaced) {
            this.lines = lines;
            this.onPlaced = onPlaced;
        }

        @Override
        public long routingKey() {
            return lines.getFirst().customerId();
        }

        @Override
        public void send(PipelinedConnection connection) {
            Query.BEGIN.send(connection);
            Query.CHARGE_CUSTOMER.send(
                    connection,
                    lines.getFirst().customerId(),
                    (long) lines.size(),
                    lines.stream().mapToLong(OrderLine::paidCents).sum());
            for (OrderLine line : lines) {
                Query.INSERT_ORDER.send(
                        connection,
                        line.customerId(),
                        line.orderId(),
                        line.productId(),
                        line.sellerId(),
                        line.quantity(),
                        line.paidCents());
            }
            Query.COMMIT.send(connection);
        }

        @Override
        public void onRow(ResultRow row, SessionChecker session) {
            orderCount = row.getLong(0);
        }

        @Override
        public void onSuccess(SessionChecker session) {
            onPlaced.accept(lines.getFirst());
        }

        @Override
        public ReadBack createReadBack(Measure measure, @Nullable String token) {
            return new ReadBack(
                    new OrderListRead(Query.ORDER_HISTORY, lines.getFirst().customerId()),
                    row -> row.getLong(OrderListRead.HISTORY_ORDER_COUNT_COLUMN) >= orderCount,
                    measure,
                    token);
        }
    }

    static final class PriceChange implements Write {
        private final long productId;
        private final long priceCents;
        private long version;

        PriceChange(long productId, long priceCents) {
            this.productId = productId;
            this.priceCents = priceCents;
        }

        @Override
        public long routingKey() {
            return productId;
        }

        @Override
        public void send(PipelinedConnection connection) {
            Query.UPDATE_PRICE.send(connection, productId, priceCents);
        }

        @Override
        public void onRow(ResultRow row, SessionChecker session) {
            version = row.getLong(0);
        }

        @Override
        public ReadBack createReadBack(Measure measure, @Nullable String token) {
            return new ReadBack(new ProductRead(productId), this::isReflectedBy, measure, token);
        }

        private boolean isReflectedBy(ResultRow row) {
            long shownVersion = row.getLong(ProductRead.VERSION_COLUMN);
            return shownVersion > version
                    || (shownVersion == version && row.getLong(ProductRead.PRICE_COLUMN) == priceCents);
        }
    }

    record StatusUpdate(OrderLine order, String status) implements Write {
        @Override
        public long routingKey() {
            return order.customerId();
        }

        @Override
        public void send(PipelinedConnection connection) {
            Query.UPDATE_STATUS.send(connection, order.customerId(), order.orderId(), status);
        }

        @Override
        public ReadBack createReadBack(Measure measure, @Nullable String token) {
            return new ReadBack(
                    new OrderListRead(Query.ONE_ORDER, order.customerId(), order.orderId()),
                    row -> row.getString(OrderListRead.HISTORY_STATUS_COLUMN).equals(status),
                    measure,
                    token);
        }
    }

    record Review(long customerId, long productId, long score) implements Write {
        @Override
        public long routingKey() {
            return customerId;
        }

        @Override
        public void send(PipelinedConnection connection) {
            Query.UPSERT_REVIEW.send(connection, customerId, productId, score);
        }

        @Override
        public ReadBack createReadBack(Measure measure, @Nullable String token) {
            return new ReadBack(
                    new ProductRead(productId),
                    row -> row.getLong(ProductRead.REVIEW_COUNT_COLUMN) > 0,
                    measure,
                    token);
        }
    }

    record NewProduct(long productId, long sellerId, long priceCents) implements Write {
        @Override
        public long routingKey() {
            return productId;
        }

        @Override
        public void send(PipelinedConnection connection) {
            Query.INSERT_PRODUCT.send(connection, productId, sellerId, "New listing no. " + productId, priceCents);
        }

        @Override
        public ReadBack createReadBack(Measure measure, @Nullable String token) {
            return new ReadBack(
                    new ProductRead(productId),
                    row -> row.getLong(ProductRead.PRICE_COLUMN) == priceCents,
                    measure,
                    token);
        }
    }
}
