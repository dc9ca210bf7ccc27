package io.lockstep.testing.simulator;

import com.google.common.collect.ImmutableList;
import io.lockstep.testing.simulator.ShopModel.Order;
import io.lockstep.testing.simulator.ShopModel.Product;
import io.lockstep.testing.simulator.SqlClient.Statement;
import java.util.List;
import java.util.function.Consumer;

/**
 * A transaction under one shard key value, and its effect on the model.
 *
 * @param referencedProductId the product that must exist for it to commit, or null
 */
record ShopWrite(
        long writeId, long shardKey, Long referencedProductId, List<Statement> changes, Consumer<ShopModel> effect) {
    private static final long BULK_ID_STRIDE = 1_000_000;

    static ShopWrite createProduct(long writeId, long price) {
        return new ShopWrite(
                writeId,
                writeId,
                null,
                List.of(new Statement("INSERT INTO products VALUES ($1, $2, 1)", writeId, price)),
                model -> model.products.put(writeId, new Product(writeId, price, 1)));
    }

    static ShopWrite changePrice(long writeId, long productId, long price) {
        return new ShopWrite(
                writeId,
                productId,
                null,
                List.of(new Statement(
                        "UPDATE products SET price = $2, version = version + 1 WHERE product_id = $1",
                        productId,
                        price)),
                model -> model.products.computeIfPresent(
                        productId, (_, old) -> new Product(productId, price, old.version() + 1)));
    }

    static ShopWrite createOrder(long writeId, long productId, long quantity, int orderCount) {
        String insertOrders = orderCount == 1
                ? "INSERT INTO orders VALUES ($1, $2, $3, $4)"
                : "INSERT INTO orders SELECT $1::bigint, $2::bigint + i * %d, $3::bigint, $4::bigint + i FROM generate_series(0, %d) i"
                        .formatted(BULK_ID_STRIDE, orderCount - 1);
        long customerId = getCustomerId(writeId);
        String countCheckout = """
                INSERT INTO customers VALUES ($1, 1)
                ON CONFLICT (customer_id) DO UPDATE SET checkout_count = customers.checkout_count + 1
                """;
        return new ShopWrite(
                writeId,
                customerId,
                productId,
                List.of(
                        new Statement(countCheckout, customerId),
                        new Statement(insertOrders, customerId, writeId, productId, quantity)),
                model -> {
                    model.checkoutCounts.merge(customerId, 1L, Long::sum);
                    for (int i = 0; i < orderCount; i++) {
                        long orderId = writeId + i * BULK_ID_STRIDE;
                        model.orders.put(orderId, new Order(customerId, orderId, productId, quantity + i));
                    }
                });
    }

    static ShopWrite incrementQuantity(long writeId, long orderId) {
        long customerId = getCustomerId(orderId);
        String sql = "UPDATE orders SET quantity = quantity + 1 WHERE customer_id = $1 AND order_id = $2";
        return new ShopWrite(
                writeId,
                customerId,
                null,
                List.of(new Statement(sql, customerId, orderId)),
                model -> model.orders.computeIfPresent(
                        orderId, (_, old) -> new Order(customerId, orderId, old.productId(), old.quantity() + 1)));
    }

    static ShopWrite deleteOrder(long writeId, long orderId) {
        long customerId = getCustomerId(orderId);
        return new ShopWrite(
                writeId,
                customerId,
                null,
                List.of(new Statement(
                        "DELETE FROM orders WHERE customer_id = $1 AND order_id = $2", customerId, orderId)),
                model -> model.orders.remove(orderId));
    }

    /** Adds a row to {@code write_log}, which identifies the transaction in the shard's log and in the final state. */
    List<Statement> toTransaction() {
        return ImmutableList.<Statement>builder()
                .add(new Statement("BEGIN"))
                .addAll(changes)
                .add(new Statement(
                        "INSERT INTO write_log VALUES ($1, $2, " + LogObserver.MARKER_SQL + ")", shardKey, writeId))
                .add(new Statement("COMMIT"))
                .build();
    }

    private static long getCustomerId(long orderId) {
        return orderId % ShopModel.CUSTOMER_COUNT;
    }
}
