-- Two million parcels of 20,000 shops. Half pass one depot, whose delay changes, and the largest shop has 170,000.
-- change: UPDATE depots SET delay_days = floor(6 * random()), is_closed = random() < 0.5 WHERE depot_id = 1;
-- page: arrivals 20000 SELECT * FROM arrivals WHERE shop_id = :key ORDER BY expected_on, parcel_id LIMIT 20;
-- page: largest_arrivals 1 SELECT * FROM arrivals WHERE shop_id = :key ORDER BY expected_on, parcel_id LIMIT 20;
-- page: late 20000 SELECT * FROM late_parcels WHERE shop_id = :key ORDER BY parcel_id LIMIT 20;
-- page: summary 20000 SELECT * FROM shop_summaries WHERE shop_id = :key;

SET lockstep.atomicity = 'per_key';
CREATE TABLE depots (depot_id integer PRIMARY KEY, city text NOT NULL, delay_days integer NOT NULL, is_closed boolean NOT NULL);
CREATE TABLE parcels (parcel_id bigint PRIMARY KEY, shop_id bigint NOT NULL, depot_id integer NOT NULL, sent_on date NOT NULL,
                      promised_on date NOT NULL, details jsonb NOT NULL);
INSERT INTO depots SELECT n, 'city ' || n, n % 4, false FROM generate_series(1, 300) n;
INSERT INTO parcels
SELECT n, 1 + floor(20000 * power(random(), 4)), CASE WHEN n % 2 = 0 THEN 1 ELSE 2 + n % 299 END, date '2026-01-01' + n / 70000,
       date '2026-01-03' + n / 70000 + n % 3, jsonb_build_object('status', CASE WHEN n % 7 = 0 THEN 'delivered' ELSE 'moving' END)
FROM generate_series(1, 2000000) n;

BEGIN;
CREATE MATERIALIZED VIEW arrivals AS
SELECT p.shop_id, p.parcel_id, d.city, d.is_closed, p.sent_on + d.delay_days AS expected_on, p.promised_on
FROM parcels p JOIN depots d USING (depot_id)
WHERE p.details ->> 'status' <> 'delivered';
CREATE INDEX ON arrivals (shop_id, expected_on, parcel_id);

CREATE MATERIALIZED VIEW late_parcels AS SELECT shop_id, parcel_id, city, expected_on FROM arrivals WHERE expected_on > promised_on OR is_closed;
CREATE INDEX ON late_parcels (shop_id, parcel_id);

CREATE MATERIALIZED VIEW shop_summaries AS
SELECT shop_id, count(*) AS parcel_count, count(*) FILTER (WHERE is_closed) AS blocked_count, max(expected_on) AS last_expected_on
FROM arrivals GROUP BY shop_id;
COMMIT;
