-- Completes Nestmarket on PostgreSQL in its fastest exact form: the joins run at read time over clustered and covering
-- indexes, and triggers maintain the aggregates in summary tables.
ALTER TABLE product_ratings ADD PRIMARY KEY (product_id), ADD score_sum bigint;
UPDATE product_ratings r SET score_sum = s.score_sum
FROM (SELECT product_id, sum(score) AS score_sum FROM reviews GROUP BY product_id) s
WHERE s.product_id = r.product_id;
ALTER TABLE product_sales ADD PRIMARY KEY (product_id);
ALTER TABLE seller_totals ADD PRIMARY KEY (seller_id);
CLUSTER orders USING orders_pkey;
CREATE INDEX ON orders (seller_id, order_id DESC)
  INCLUDE (customer_id, ordered_at, status, quantity, paid_cents, product_id);

-- A checkout inserts in product order, and seller ids grow with product ids, so summary rows are locked in one order.
CREATE FUNCTION summarize_order() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
  IF OLD.status <> 'cancelled' THEN
    UPDATE seller_totals SET order_count = order_count - 1, revenue_cents = revenue_cents - OLD.paid_cents
    WHERE seller_id = OLD.seller_id;
    DELETE FROM seller_totals WHERE seller_id = OLD.seller_id AND order_count = 0;
    UPDATE product_sales SET units_sold = units_sold - OLD.quantity WHERE product_id = OLD.product_id;
    DELETE FROM product_sales WHERE product_id = OLD.product_id AND units_sold = 0;
  END IF;
  IF NEW.status <> 'cancelled' THEN
    INSERT INTO seller_totals AS t VALUES (NEW.seller_id, 1, NEW.paid_cents) ON CONFLICT (seller_id)
    DO UPDATE SET order_count = t.order_count + 1, revenue_cents = t.revenue_cents + NEW.paid_cents;
    INSERT INTO product_sales AS s VALUES (NEW.product_id, NEW.quantity) ON CONFLICT (product_id)
    DO UPDATE SET units_sold = s.units_sold + NEW.quantity;
  END IF;
  RETURN NULL;
END $$;
CREATE TRIGGER summarize_order AFTER INSERT OR DELETE ON orders FOR EACH ROW EXECUTE FUNCTION summarize_order();
CREATE TRIGGER summarize_order_update AFTER UPDATE ON orders FOR EACH ROW
  WHEN ((OLD.status = 'cancelled', OLD.product_id, OLD.seller_id, OLD.quantity, OLD.paid_cents)
     <> (NEW.status = 'cancelled', NEW.product_id, NEW.seller_id, NEW.quantity, NEW.paid_cents))
  EXECUTE FUNCTION summarize_order();

CREATE FUNCTION summarize_review() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
  IF TG_OP <> 'INSERT' THEN
    UPDATE product_ratings
    SET review_count = review_count - 1, score_sum = score_sum - OLD.score,
        review_score = round((score_sum - OLD.score)::numeric / nullif(review_count - 1, 0), 2)
    WHERE product_id = OLD.product_id;
    DELETE FROM product_ratings WHERE product_id = OLD.product_id AND review_count = 0;
  END IF;
  IF TG_OP <> 'DELETE' THEN
    INSERT INTO product_ratings AS r VALUES (NEW.product_id, 1, round(NEW.score, 2), NEW.score) ON CONFLICT (product_id)
    DO UPDATE SET review_count = r.review_count + 1, score_sum = r.score_sum + NEW.score,
                  review_score = round((r.score_sum + NEW.score)::numeric / (r.review_count + 1), 2);
  END IF;
  RETURN NULL;
END $$;
CREATE TRIGGER summarize_review AFTER INSERT OR UPDATE OR DELETE ON reviews
  FOR EACH ROW EXECUTE FUNCTION summarize_review();
