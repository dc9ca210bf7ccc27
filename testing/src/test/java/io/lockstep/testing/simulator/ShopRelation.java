package io.lockstep.testing.simulator;

import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * A table or view of the workload.
 *
 * @param keyColumn the first column, by which keyed reads filter
 * @param query the definition of a view, or null for a table
 */
record ShopRelation(String name, String keyColumn, Function<ShopModel, Stream<List<Long>>> evaluator, String query) {
    static final List<ShopRelation> TABLES = List.of(
            new ShopRelation("products", "product_id", ShopModel::listProducts, null),
            new ShopRelation("customers", "customer_id", ShopModel::listCustomers, null),
            new ShopRelation("orders", "customer_id", ShopModel::listOrders, null));

    /** An aggregate, a left join to a view, a join with three lookups, and a join whose index key fans out. */
    static final List<ShopRelation> VIEWS = List.of(
            new ShopRelation(
                    "product_sales",
                    "product_id",
                    ShopModel::computeProductSales,
                    "SELECT product_id, sum(quantity) AS units, max(quantity) AS largest FROM orders GROUP BY product_id"),
            new ShopRelation("product_page", "product_id", ShopModel::computeProductPage, """
                    SELECT p.product_id, p.version, s.units
                    FROM products p LEFT JOIN product_sales s ON s.product_id = p.product_id
                    """),
            new ShopRelation("order_history", "customer_id", ShopModel::computeOrderHistory, """
                    SELECT o.customer_id, o.order_id, o.quantity, p.price, p.version, c.checkout_count, s.units
                    FROM orders o JOIN customers c ON c.customer_id = o.customer_id
                    JOIN products p ON p.product_id = o.product_id
                    LEFT JOIN product_sales s ON s.product_id = o.product_id
                    """),
            new ShopRelation(
                    "orders_by_price",
                    "price",
                    ShopModel::computeOrdersByPrice,
                    "SELECT p.price, o.order_id, o.quantity FROM orders o JOIN products p ON p.product_id = o.product_id"));

    ShopRelation withName(String newName) {
        return new ShopRelation(newName, keyColumn, evaluator, query);
    }

    String formatCreateView() {
        return "CREATE MATERIALIZED VIEW " + name + " AS " + query;
    }

    String formatCreateIndex() {
        // A joined sort key makes orders move between the two forms of a grouped index.
        String sortKey = query != null && query.contains("c.checkout_count") ? ", price DESC" : "";
        return "CREATE INDEX %s_index ON %s (%s%s)".formatted(name, name, keyColumn, sortKey);
    }
}
