package io.lockstep.testing.simulator;

import com.google.common.collect.Maps;
import java.util.Arrays;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The expected content of the tables and views, computed without any code of the server. */
final class ShopModel {
    static final int CUSTOMER_COUNT = 5;
    static final int MAX_PRICE = 4;

    static final List<String> CREATE_TABLES = List.of(
            "CREATE TABLE write_log (shard_key bigint, write_id bigint, marker text, PRIMARY KEY (shard_key, write_id))",
            "CREATE TABLE products (product_id bigint PRIMARY KEY, price bigint, version bigint)",
            "CREATE TABLE customers (customer_id bigint PRIMARY KEY, checkout_count bigint)",
            """
            CREATE TABLE orders (customer_id bigint REFERENCES customers, order_id bigint,
              product_id bigint REFERENCES products, quantity bigint, PRIMARY KEY (customer_id, order_id))
            """);

    final Map<Long, Product> products = new TreeMap<>();
    final Map<Long, Long> checkoutCounts = new TreeMap<>();
    final Map<Long, Order> orders = new TreeMap<>();

    record Product(long productId, long price, long version) {}

    record Order(long customerId, long orderId, long productId, long quantity) {}

    Stream<List<Long>> listProducts() {
        return products.values().stream()
                .map(product -> List.of(product.productId(), product.price(), product.version()));
    }

    Stream<List<Long>> listCustomers() {
        return checkoutCounts.entrySet().stream().map(entry -> List.of(entry.getKey(), entry.getValue()));
    }

    Stream<List<Long>> listOrders() {
        return orders.values().stream()
                .map(order -> List.of(order.customerId(), order.orderId(), order.productId(), order.quantity()));
    }

    Stream<List<Long>> computeProductSales() {
        return summarizeQuantities().entrySet().stream()
                .map(entry -> List.of(
                        entry.getKey(),
                        entry.getValue().getSum(),
                        entry.getValue().getMax()));
    }

    Stream<List<Long>> computeProductPage() {
        Map<Long, Long> unitsSold = Maps.transformValues(summarizeQuantities(), LongSummaryStatistics::getSum);
        return products.values().stream()
                .map(product ->
                        Arrays.asList(product.productId(), product.version(), unitsSold.get(product.productId())));
    }

    Stream<List<Long>> computeOrderHistory() {
        Map<Long, LongSummaryStatistics> quantities = summarizeQuantities();
        return orders.values().stream()
                .filter(order -> products.containsKey(order.productId()))
                .map(order -> {
                    Product product = products.get(order.productId());
                    return List.of(
                            order.customerId(),
                            order.orderId(),
                            order.quantity(),
                            product.price(),
                            product.version(),
                            checkoutCounts.get(order.customerId()),
                            quantities.get(order.productId()).getSum());
                });
    }

    Stream<List<Long>> computeOrdersByPrice() {
        return orders.values().stream()
                .filter(order -> products.containsKey(order.productId()))
                .map(order -> List.of(products.get(order.productId()).price(), order.orderId(), order.quantity()));
    }

    private Map<Long, LongSummaryStatistics> summarizeQuantities() {
        return orders.values().stream()
                .collect(Collectors.groupingBy(Order::productId, Collectors.summarizingLong(Order::quantity)));
    }
}
