package io.lockstep.bench.workload;

import io.lockstep.bench.report.Measure;
import io.lockstep.bench.wire.PipelinedConnection;
import io.lockstep.bench.wire.ResultRow;
import java.util.Arrays;

/** Reads an order history or a seller dashboard, and checks that its rows come from one state. */
final class OrderListRead implements Operation {
    static final int HISTORY_STATUS_COLUMN = 3;
    static final int HISTORY_ORDER_COUNT_COLUMN = 11;
    private static final int PAGE_SIZE = 20;
    private static final int HISTORY_PRODUCT_COLUMN = 6;
    private static final int DASHBOARD_PRODUCT_COLUMN = 7;
    // Both views have these columns at the same offsets from product_id.
    private static final int PRICE_OFFSET = 2;
    private static final int VERSION_OFFSET = 3;
    private static final int ORDER_COUNT_OFFSET = 5;

    private final Query query;
    private final Object[] key;
    /** The id, price and version of the first distinct products. */
    private final long[] products = new long[3 * PAGE_SIZE];

    private int productsLength;
    private int rowCount;
    private long previousOrderId;
    private long orderCount;

    OrderListRead(Query query, Object... key) {
        this.query = query;
        this.key = key;
    }

    @Override
    public Measure measure() {
        return switch (query) {
            case SELLER_DASHBOARD -> Measure.SELLER_DASHBOARD;
            case WHOLE_HISTORY -> Measure.WHOLE_HISTORY;
            default -> Measure.ORDER_HISTORY;
        };
    }

    @Override
    public long routingKey() {
        return (Long) key[0];
    }

    @Override
    public void send(PipelinedConnection connection) {
        rowCount = 0;
        productsLength = 0;
        query.send(connection, key);
    }

    @Override
    public void onRow(ResultRow row, SessionChecker session) {
        int productColumn = query == Query.SELLER_DASHBOARD ? DASHBOARD_PRODUCT_COLUMN : HISTORY_PRODUCT_COLUMN;
        long orderId = row.getLong(1);
        long rowOrderCount = row.getLong(productColumn + ORDER_COUNT_OFFSET);
        if (row.getLong(0) != (long) key[0]
                || (rowCount > 0 && (orderId > previousOrderId || rowOrderCount != orderCount))) {
            session.reportViolation(this + " has the wrong key, order or order_count at order " + orderId);
        } else if (rowCount > 0 && orderId == previousOrderId) {
            session.reportViolation(this + " repeats order " + orderId);
        }
        rowCount++;
        previousOrderId = orderId;
        orderCount = rowOrderCount;
        checkProduct(
                row.getLong(productColumn),
                row.getLong(productColumn + PRICE_OFFSET),
                row.getLong(productColumn + VERSION_OFFSET),
                session);
    }

    @Override
    public void onSuccess(SessionChecker session) {
        boolean hasExpectedRowCount = switch (query) {
            case ONE_ORDER -> rowCount == 1;
            case WHOLE_HISTORY -> rowCount > 0 && rowCount == orderCount;
            case ORDER_HISTORY -> rowCount > 0 && rowCount == Math.min(PAGE_SIZE, orderCount);
            // A seller's order_count omits cancelled orders.
            default -> rowCount <= PAGE_SIZE && rowCount >= Math.min(PAGE_SIZE, orderCount);
        };
        if (!hasExpectedRowCount) {
            session.reportViolation(this + " has " + rowCount + " rows, but order_count is " + orderCount);
        }
        if (query != Query.SELLER_DASHBOARD) {
            session.observeOrderCount((long) key[0], orderCount);
        }
    }

    private void checkProduct(long productId, long price, long version, SessionChecker session) {
        for (int i = 0; i < productsLength; i += 3) {
            if (products[i] == productId) {
                if (products[i + 1] != price || products[i + 2] != version) {
                    session.reportViolation(this + " shows two versions of product " + productId);
                }
                return;
            }
        }
        session.observeProductVersion(productId, version);
        if (productsLength < products.length) {
            products[productsLength++] = productId;
            products[productsLength++] = price;
            products[productsLength++] = version;
        }
    }

    @Override
    public String toString() {
        return query + " " + Arrays.toString(key);
    }
}
