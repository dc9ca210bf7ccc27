-- Each volatile call runs as often as in PostgreSQL, and in the same order. Sequences may have gaps, so only the relations
-- between their values are compared.
CREATE SEQUENCE ticket;
CREATE TABLE receipt (first_value bigint, id bigint PRIMARY KEY, last_value bigint DEFAULT currval('ticket'));
SELECT nextval('ticket') > 0;

-- The columns of a row are computed in the order of the table, and rows one after another.
INSERT INTO receipt (first_value, id) VALUES (nextval('ticket'), currval('ticket')) RETURNING first_value = id;
UPDATE receipt SET last_value = currval('ticket'), first_value = nextval('ticket') RETURNING first_value = last_value;
INSERT INTO receipt (id) VALUES (nextval('ticket')), (nextval('ticket')) RETURNING id = last_value, id = lastval();
INSERT INTO receipt (id) SELECT nextval('ticket') FROM generate_series(1, 300);
SELECT count(*) FROM receipt WHERE id = last_value;
CREATE TABLE chain (id serial PRIMARY KEY, previous_id bigint);
INSERT INTO chain (previous_id) VALUES (NULL), (NULL) RETURNING id = currval('chain_id_seq') + (SELECT 0);
INSERT INTO chain (previous_id) SELECT currval('chain_id_seq') FROM generate_series(1, 3);
SELECT count(DISTINCT previous_id) FROM chain;
SELECT currval('ticket') = a FROM (SELECT nextval('ticket') a) s;
PREPARE is_positive (bigint) AS SELECT $1 > 0;
CREATE SEQUENCE unused;
EXECUTE is_positive(nextval('unused'));

-- A select item runs after the sort, and only up to the limit.
SELECT array_agg(g ORDER BY n) FROM (SELECT g, nextval('ticket') n FROM generate_series(1, 5) g ORDER BY -g) s;
SELECT g, pg_try_advisory_lock(10 + g), count(*) FROM generate_series(1, 5) g GROUP BY g ORDER BY -g LIMIT 1;
SELECT DISTINCT ON (g % 2) pg_try_advisory_lock(20 + g) FROM generate_series(1, 5) g ORDER BY g % 2, g;
SELECT g FROM generate_series(11, 25) g WHERE pg_advisory_unlock(g);

-- A subquery that waits for a shard does not repeat the calls before it.
SELECT pg_try_advisory_lock(7), (SELECT count(*) FROM chain WHERE id = -g) FROM generate_series(1, 2) g;
SELECT pg_advisory_unlock(7), pg_advisory_unlock(7), pg_advisory_unlock(7);
SELECT count(*) FROM generate_series(1, 2) a JOIN generate_series(1, 1) b
    ON (SELECT pg_try_advisory_lock(8) WHERE a > 0) = NOT EXISTS (SELECT FROM chain WHERE id = -a - b);
SELECT pg_advisory_unlock(8), pg_advisory_unlock(8), pg_advisory_unlock(8);
SELECT count(DISTINCT (SELECT g * 0 + (SELECT nextval('ticket')))) FROM generate_series(1, 3) g;

-- A call runs even if nothing reads its result.
SELECT 1 FROM (SELECT pg_try_advisory_lock(1)) s;
SELECT count(*) FROM (VALUES (pg_try_advisory_lock(2))) s;
SELECT count(*) FROM (SELECT (SELECT pg_try_advisory_lock(3))) s;
SELECT 1 FROM (SELECT count(pg_try_advisory_lock(4))) s;
SELECT pg_advisory_unlock(1), pg_advisory_unlock(2), pg_advisory_unlock(3), pg_advisory_unlock(4);

-- Equal calls share a value only with a key.
SELECT a = b FROM (SELECT nextval('ticket') a, nextval('ticket') b GROUP BY 1) s;
SELECT a = b, b = c FROM (SELECT nextval('ticket') a, nextval('ticket') b, nextval('ticket') c GROUP BY 1, 2, 3, 2) s;
SELECT sum(random()) = sum(random()) FROM generate_series(1, 2);
SELECT count(*) FROM (SELECT DISTINCT sum(nextval('ticket')) ORDER BY sum(nextval('ticket'))) s;
DROP TABLE receipt, chain;
DROP SEQUENCE ticket, unused;
