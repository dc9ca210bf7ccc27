package io.lockstep.bench.workload;

import io.lockstep.bench.wire.PipelinedConnection;
import java.util.List;
import java.util.stream.Stream;

/** The prepared statements of the workload. Every numeric parameter is a bigint. */
public enum Query {
    PRODUCT_PAGE("SELECT * FROM product_page WHERE product_id = $1"),
    ORDER_HISTORY("SELECT * FROM order_history WHERE customer_id = $1 ORDER BY order_id DESC LIMIT 20"),
    WHOLE_HISTORY("SELECT * FROM order_history WHERE customer_id = $1 ORDER BY order_id DESC"),
    ONE_ORDER("SELECT * FROM order_history WHERE customer_id = $1 AND order_id = $2"),
    SELLER_DASHBOARD("SELECT * FROM seller_dashboard WHERE seller_id = $1 ORDER BY order_id DESC LIMIT 20"),
    SET_SESSION("SELECT set_config('lockstep.session', $1, false)"),
    MERGE_TOKEN("SELECT set_config('lockstep.token', $1, false)"),
    PROBE("SELECT 1"),
    BEGIN("BEGIN"),
    COMMIT("COMMIT"),
    ROLLBACK("ROLLBACK"),
    CHARGE_CUSTOMER("UPDATE customers SET order_count = order_count + $2, spent_cents = spent_cents + $3"
            + " WHERE customer_id = $1 RETURNING order_count"),
    INSERT_ORDER("INSERT INTO orders (customer_id, order_id, product_id, seller_id, quantity, paid_cents)"
            + " VALUES ($1, $2, $3, $4, $5::bigint, $6)"),
    UPDATE_STATUS("UPDATE orders SET status = $3 WHERE customer_id = $1 AND order_id = $2"),
    UPSERT_REVIEW("INSERT INTO reviews (customer_id, product_id, score, body)"
            + " VALUES ($1, $2, $3::bigint, 'As described, arrived on time.')"
            + " ON CONFLICT (customer_id, product_id) DO UPDATE SET score = excluded.score"),
    UPDATE_PRICE("UPDATE products SET price_cents = $2, version = version + 1 WHERE product_id = $1 RETURNING version"),
    INSERT_PRODUCT("INSERT INTO products (product_id, seller_id, name, price_cents) VALUES ($1, $2, $3, $4)");

    private final String sql;

    Query(String sql) {
        this.sql = sql;
    }

    public static List<String> listStatements() {
        return Stream.of(values()).map(query -> query.sql).toList();
    }

    @SuppressWarnings("EnumOrdinal") // It is the index in listStatements().
    public void send(PipelinedConnection connection, Object... parameters) {
        connection.execute(ordinal(), parameters);
    }
}
