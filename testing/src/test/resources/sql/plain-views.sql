CREATE TABLE item (id int PRIMARY KEY, kind text, price numeric(8,2), unused int, added timestamptz DEFAULT '2020-01-01');
INSERT INTO item SELECT n, 'k' || n % 3, n * 1.5, n FROM generate_series(1, 12) n;

-- A plain view may have whatever a query may
CREATE VIEW cheap AS SELECT id, kind, price FROM item WHERE price < 10 AND added < now();
CREATE VIEW ranked (id, running) AS SELECT id, sum(price) OVER (ORDER BY id) FROM cheap ORDER BY id DESC;
CREATE VIEW counted AS WITH RECURSIVE n (i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 3) SELECT i FROM n;
CREATE VIEW extremes AS SELECT id, (SELECT max(price) FROM item) AS highest FROM item WHERE id < 3;
CREATE VIEW pairs AS WITH k AS MATERIALIZED (SELECT DISTINCT kind FROM item) SELECT a.kind AS a, b.kind AS b FROM k a, k b;
SELECT * FROM cheap ORDER BY id;
SELECT * FROM ranked;
SELECT * FROM ranked WHERE id = 3;
SELECT * FROM counted a JOIN counted b USING (i) ORDER BY 1;
SELECT (SELECT min(price) FROM item), * FROM extremes ORDER BY id;
WITH k AS MATERIALIZED (SELECT id FROM item) SELECT count(*) FROM k x, k y, pairs;
SELECT id FROM item WHERE id IN (SELECT id + 5 FROM cheap) ORDER BY 1;

-- It shows the writes of its transaction, and can be the source of one
BEGIN;
UPDATE item SET price = 1 WHERE id = 12;
SELECT * FROM cheap WHERE id = 12;
ROLLBACK;
INSERT INTO item SELECT id + 100, kind, price + 100 FROM cheap WHERE id = 1;

-- Replacing it changes prepared statements and the views above it
PREPARE total AS SELECT count(*), max(running) FROM ranked;
EXECUTE total;
CREATE OR REPLACE VIEW cheap AS SELECT id, kind, price, 1 AS one FROM item WHERE price < 5;
EXECUTE total;
BEGIN;
CREATE OR REPLACE VIEW cheap AS SELECT id, kind, price, 1 AS one FROM item WHERE price < 2;
EXECUTE total;
ROLLBACK;
EXECUTE total;
DEALLOCATE total;
CREATE OR REPLACE VIEW cheap AS SELECT id FROM item;
CREATE OR REPLACE VIEW item AS SELECT 1;

-- Materialized views below and above it
CREATE MATERIALIZED VIEW kinds AS SELECT kind, count(*) AS n FROM cheap GROUP BY kind;
CREATE VIEW kind_shares AS SELECT kind, n / sum(n) OVER () AS share FROM kinds;
SELECT * FROM kind_shares ORDER BY kind;
CREATE OR REPLACE VIEW cheap AS SELECT id, kind, price, 1 AS one FROM item i WHERE EXISTS (SELECT FROM item j WHERE j.id = i.id + 4);
REFRESH MATERIALIZED VIEW kinds;
SELECT * FROM kind_shares ORDER BY kind;

-- Dependencies and the catalog
ALTER TABLE item DROP COLUMN unused;
ALTER TABLE item DROP COLUMN price;
ALTER TABLE item ADD COLUMN later int DEFAULT 7;
ALTER TABLE item RENAME COLUMN kind TO category;
ALTER TABLE item RENAME TO article;
ALTER VIEW cheap RENAME TO early;
SELECT * FROM early ORDER BY id;
SELECT * FROM ranked;
COMMENT ON VIEW early IS 'The first articles';
SELECT relkind, obj_description(oid, 'pg_class') FROM pg_class WHERE relname = 'early';
SELECT viewname FROM pg_views WHERE schemaname = 'public' ORDER BY 1;
SELECT table_type::text FROM information_schema.tables WHERE table_name = 'early';
SELECT column_name::text, data_type::text FROM information_schema.columns WHERE table_name = 'early' ORDER BY ordinal_position;
CREATE INDEX ON early (id);
DROP MATERIALIZED VIEW early;
DROP VIEW kinds;
DROP VIEW early;
DROP TABLE article;
DROP VIEW IF EXISTS counted, missing;
DROP TABLE article CASCADE;
SELECT count(*) FROM pg_views WHERE schemaname = 'public';
