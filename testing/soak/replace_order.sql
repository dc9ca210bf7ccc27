-- Replaces a customer's oldest order by a new one, so keys move forward while the row count stays constant.
\set customer_id random(1, :customers)
\set product_id random(1, :products)
\set seller_id (:product_id - 1) * (:product_id - 1) / :products * :sellers / :products + 1
\set score random(1, 5)
BEGIN;
UPDATE reviews SET score = :score WHERE customer_id = :customer_id;
SELECT coalesce(min(order_id), 0) AS oldest_id, greatest(max(order_id), 10000000000) + 1 AS next_id
FROM orders WHERE customer_id = :customer_id \gset
DELETE FROM orders WHERE customer_id = :customer_id AND order_id = :oldest_id;
INSERT INTO orders (customer_id, order_id, product_id, seller_id, quantity, paid_cents)
VALUES (:customer_id, :next_id, :product_id, :seller_id, 1, 1000);
COMMIT;
