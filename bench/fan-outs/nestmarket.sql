-- Pages that sum, sort or filter by the current price. Create them after "lockstep bench load".
-- change: UPDATE products SET price_cents = 100 + (random() * 19900)::int, version = version + 1 WHERE product_id = 1;
-- page: order_value 1500 SELECT * FROM seller_order_value WHERE seller_id = :key;
-- page: by_price 1500 SELECT * FROM seller_orders_by_price WHERE seller_id = :key ORDER BY price_cents DESC, order_id DESC LIMIT 20;
-- page: best_by_price 1 SELECT * FROM seller_orders_by_price WHERE seller_id = :key ORDER BY price_cents DESC, order_id DESC LIMIT 20;
-- page: price_drops 20000 SELECT * FROM price_drops WHERE customer_id = :key ORDER BY order_id DESC LIMIT 20;
-- page: cart_total 20000 SELECT * FROM cart_total WHERE customer_id = :key;
-- page: history 20000 SELECT * FROM order_history WHERE customer_id = :key ORDER BY order_id DESC LIMIT 20;
-- page: dashboard 1500 SELECT * FROM seller_dashboard WHERE seller_id = :key ORDER BY order_id DESC LIMIT 20;

-- Every cart holds the best seller and two other products.
SET lockstep.atomicity = 'per_key';
CREATE TABLE cart_items (customer_id bigint, product_id bigint, quantity integer, PRIMARY KEY (customer_id, product_id));
INSERT INTO cart_items SELECT customer_id, 1 + line * (1 + customer_id % 5000), 1 + line FROM customers, generate_series(0, 2) line;

-- One transaction builds the views side by side, and no implicit index that a declared one replaces.
BEGIN;
CREATE MATERIALIZED VIEW seller_order_value AS
SELECT o.seller_id, sum(o.quantity * p.price_cents) AS current_value_cents
FROM orders o JOIN products p USING (product_id)
WHERE o.status <> 'cancelled'
GROUP BY o.seller_id;

CREATE MATERIALIZED VIEW seller_orders_by_price AS
SELECT o.seller_id, p.price_cents, o.order_id, o.customer_id, o.product_id, p.name AS product_name
FROM orders o JOIN products p USING (product_id);
CREATE INDEX ON seller_orders_by_price (seller_id, price_cents DESC, order_id DESC);

CREATE MATERIALIZED VIEW price_drops AS
SELECT o.customer_id, o.order_id, o.product_id, o.paid_cents - o.quantity * p.price_cents AS refund_cents
FROM orders o JOIN products p USING (product_id)
WHERE o.paid_cents > o.quantity * p.price_cents;
CREATE INDEX ON price_drops (customer_id, order_id DESC);

CREATE MATERIALIZED VIEW cart_total AS
SELECT c.customer_id, sum(c.quantity * p.price_cents) AS total_cents
FROM cart_items c JOIN products p USING (product_id)
GROUP BY c.customer_id;
COMMIT;
