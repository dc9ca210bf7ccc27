CREATE TABLE p (id bigint PRIMARY KEY, name text, price numeric(12,2), tags text[]);
CREATE TABLE o (cid int, id int, pid bigint, qty smallint, note varchar(10), PRIMARY KEY (cid, id));
INSERT INTO p VALUES (1, 'mug', 5, '{a,b}'), (2, 'cup', 7.5, '{}'), (3, NULL, NULL, NULL), (4, 'Mug', 5, '{b}');
INSERT INTO o SELECT n % 4, n, nullif(n % 6, 0), n % 5, CASE WHEN n % 3 > 0 THEN 'n' || n % 7 END FROM generate_series(1, 40) n;

-- Lexical structure and precedence
SELECT 1 + 2 * 3, 2 ^ 3 * 4, -2 ^ 2, 10 - 4 - 3, 7 % 4 * 2, 'a' || 1 + 2, - - 1, -2147483648, 1e3, .5, 5.;
SELECT 1 = 2 IS NULL, NOT 1 = 2, true OR false AND false, NOT true AND false, 1 + 1 BETWEEN 1 AND 2 AND true;
SELECT 'ab' LIKE 'a' || '%', 'a_' NOT LIKE 'a!_' ESCAPE '!', 'A' ILIKE 'a', 'a\' LIKE 'a\' ESCAPE '';
SELECT '{"a": "b"}'::jsonb ->> 'a' = 'b' AND true;
SELECT 1=-1, 1<-1, 2*-1, 1 /* a /* nested */ comment */ + 1;
SELECT 'it''s', E'a\'b\n\x41\101\u00e9\303\251', $$a'b$$, $x$ $$ $x$, 'a\', 1 AS "a""b", 2 "Two", 3 AS from;
SELECT NULL IS TRUE, NULL IS NOT FALSE, NULL IS UNKNOWN, 1 IS DISTINCT FROM NULL, NULL ISNULL, 1 NOTNULL;
SELECT 1 < 2 < 3;
SELECT 1 +;
SELECT (1;
SELECT FROM p WHERE id = 1;
SELECT date '2030-01-02' + 1, timestamp with time zone '2030-01-02 03:04+02' AT TIME ZONE 'UTC', interval '1 day';
SELECT CAST('1.005' AS numeric(4,2)), '12'::double precision, 'abcdef'::character varying(3), '{1,2}'::int[], 1::text::int;
SELECT extract(year FROM date '2030-01-02'), position('b' IN 'abc'), substring('abcdef' FROM 2 FOR 3), trim(LEADING 'x' FROM 'xxa'), left('abc', 2);
SELECT (ARRAY[1, 2, 3])[2], ARRAY['1', '2']::int[], 2 = ANY (ARRAY[1, 2]), 2 <> ALL ('{1,NULL}'), 3 NOT IN (1, NULL);
SELECT CASE 2 WHEN 1 THEN 'a' WHEN 2 THEN 'b' END, coalesce(NULL, 1, 2.5), nullif(1, 1), greatest(1, 2);
SELECT key, value, time, first, row, "order", t.end FROM (VALUES (1, 2, 3, 4, 5, 6, 7)) t (key, value, time, first, row, "order", "end");

SELECT pg_size_pretty(n) FROM unnest('{0,10239,10240,10485247,10485248,-99999999999}'::int8[]) n;

-- Names
SELECT missing FROM p;
SELECT q.id FROM p;
SELECT id FROM p, o;
SELECT * FROM p, p;
SELECT * FROM missing;
SELECT missing(1);
SELECT id FROM p WHERE name = 1;
SELECT id FROM p WHERE id;
SELECT id FROM p WHERE id = 'x';
SELECT public.p.id, p.* FROM public.p ORDER BY 1;

-- Joins
SELECT * FROM o JOIN p ON p.id = o.pid AND o.qty > 1 ORDER BY o.id;
SELECT o.id, p.name FROM o LEFT JOIN p ON p.id = o.pid AND o.qty > 1 AND p.price > 5 WHERE o.cid = 2 ORDER BY 1;
SELECT o.id FROM o LEFT JOIN p ON p.id = o.pid WHERE p.id IS NULL ORDER BY 1;
SELECT o.id, p.id FROM o RIGHT JOIN p ON p.id = o.pid AND o.cid = 1 ORDER BY 1, 2;
SELECT o.id, p.id FROM o FULL JOIN p ON p.id = o.pid AND o.cid = 1 WHERE coalesce(o.id, 0) < 9 ORDER BY 1, 2;
SELECT * FROM o FULL JOIN p USING (id) WHERE id < 7 ORDER BY id;
SELECT * FROM o NATURAL JOIN p ORDER BY id;
SELECT a.id, b.id, o.id FROM p a CROSS JOIN p b RIGHT JOIN o ON o.id = a.id + b.id WHERE o.id < 4 ORDER BY 3, 1;
SELECT a.id, b.id, o.id FROM p a LEFT JOIN (p b JOIN o ON o.id = b.id AND o.qty > 2) ON a.id = b.id ORDER BY 1;
SELECT a.id, b.id, o.id FROM p a, p b, o WHERE o.pid = a.id AND o.qty = b.id ORDER BY 3;
SELECT p.id, s.one FROM p LEFT JOIN (SELECT id, 1 AS one FROM o WHERE id > 2) s ON s.id = p.id WHERE s.one IS NULL ORDER BY 1;
SELECT p.id, o.id FROM p JOIN o ON o.id = p.price ORDER BY 1;
SELECT p.id, t.* FROM p, unnest(p.tags) WITH ORDINALITY AS t (tag, n) ORDER BY 1, 3;
SELECT id, unnest(tags) FROM p ORDER BY 1, 2;
SELECT * FROM unnest('{1,2,3}'::int[], '{a,NULL}'::text[], NULL::date[]);
SELECT p.id, t.* FROM p, unnest(p.tags, ARRAY[p.id]) WITH ORDINALITY AS t (tag, first_id, n) WHERE n < 3 ORDER BY 1, 4;
SELECT count(*), sum(a - b) FROM unnest(ARRAY(SELECT generate_series(1, 100000)), ARRAY(SELECT generate_series(2, 90000))) t (a, b);
SELECT * FROM unnest('{1}'::int[], 2);

WITH t (n, i, j) AS (VALUES (1, interval '1 day', '1'::jsonb), (2, '24 hours', '1.0'), (3, '1 day', '2'), (4, '1 hour', '1'))
SELECT a.n, b.n, a.j IN ('1.00', '5'), a.i IN (SELECT i FROM t WHERE n = 2), rank() OVER (ORDER BY a.i)
FROM t a FULL JOIN t b ON a.i = b.i AND a.j = b.j ORDER BY a.i, 1, 2;

-- Grouping
SELECT pid, count(*), count(DISTINCT qty), sum(qty) FILTER (WHERE cid > 1), avg(qty), min(note), max(id) FROM o GROUP BY pid ORDER BY pid DESC;
SELECT qty % 2 AS parity, count(*) + 1 FROM o GROUP BY parity HAVING sum(id) > 10 AND qty % 2 >= 0 ORDER BY max(id);
SELECT qty + 1, count(*) FROM o GROUP BY qty + 1 ORDER BY qty + 1;
SELECT p.id, p.name, count(o.id) FROM p LEFT JOIN o ON o.pid = p.id GROUP BY p.id ORDER BY 1;
SELECT cid, string_agg(note, ',' ORDER BY id DESC), array_agg(DISTINCT qty ORDER BY qty) FROM o GROUP BY 1 ORDER BY 1;
SELECT count(*), sum(qty) FROM o WHERE false;
SELECT 1 FROM o HAVING count(*) > 100;
SELECT count(*) FROM (SELECT count(*) FROM o) s;
SELECT cid, id FROM o GROUP BY cid;
SELECT id, name FROM (SELECT * FROM p) s GROUP BY id;
SELECT id FROM o WHERE count(*) > 1;
SELECT sum(count(*)) FROM o;
SELECT id FROM o ORDER BY 2;
SELECT DISTINCT qty, pid IS NULL FROM o ORDER BY 1, 2;
SELECT DISTINCT qty FROM o ORDER BY id;
SELECT DISTINCT ON (cid) cid, id FROM o ORDER BY cid, qty DESC, id;
SELECT id, row_number() OVER (PARTITION BY cid ORDER BY id DESC), rank() OVER (ORDER BY qty), dense_rank() OVER (ORDER BY qty) FROM o ORDER BY id LIMIT 9;
SELECT cid, rank() OVER (ORDER BY sum(id) DESC) FROM o GROUP BY cid ORDER BY 1;

-- Set operations, subqueries and WITH
SELECT id, NULL FROM p UNION ALL SELECT qty, 1.5 FROM o WHERE id < 3 ORDER BY 1, 2;
SELECT id FROM p UNION SELECT pid FROM o EXCEPT SELECT 2 INTERSECT SELECT qty FROM o ORDER BY id;
(SELECT id FROM o ORDER BY id DESC LIMIT 2) UNION ALL (SELECT id FROM p ORDER BY id LIMIT 1) ORDER BY 1;
SELECT 1 UNION SELECT 1, 2;
SELECT 1 UNION SELECT name FROM p;
VALUES (1, 'a'), (2.5, NULL) ORDER BY 1 DESC;
TABLE p ORDER BY id;
SELECT id, (SELECT max(o.id) FROM o WHERE o.pid = p.id), EXISTS (SELECT FROM o WHERE qty = p.id) FROM p ORDER BY 1;
SELECT id FROM p WHERE EXISTS (SELECT FROM o WHERE o.id IN (SELECT q.id + p.id FROM p q WHERE q.id > 3) AND qty > 1) ORDER BY 1;
SELECT id FROM p WHERE id NOT IN (SELECT pid FROM o WHERE pid IS DISTINCT FROM 1);
SELECT cid, (SELECT name FROM p WHERE p.id = cid) FROM o GROUP BY cid ORDER BY 1;
SELECT ((SELECT 1) + 1), ((SELECT 1) UNION (SELECT 1));
SELECT (SELECT id FROM p);
SELECT (SELECT id, name FROM p);
WITH t (k, n) AS (SELECT cid, count(*) FROM o GROUP BY 1), p AS (SELECT k FROM t WHERE k > 1) SELECT * FROM p JOIN t USING (k) ORDER BY k;
SELECT * FROM (SELECT id FROM o ORDER BY id LIMIT 5) s WHERE id > 3 ORDER BY id;

-- Pagination on tables, local indexes and views
CREATE INDEX ON o (cid, note DESC, qty);
CREATE INDEX ON o (pid, qty);
CREATE MATERIALIZED VIEW v AS SELECT o.*, p.name FROM o LEFT JOIN p ON p.id = o.pid;
CREATE INDEX ON v (cid, pid DESC, id DESC);
SELECT id FROM o WHERE cid = 1 AND id > 5 AND 30 >= id ORDER BY id DESC LIMIT 3 OFFSET 1;
SELECT cid, id FROM o WHERE cid IN (3, 1, 1, NULL) AND id = ANY ('{1,3,5,7}') ORDER BY cid DESC, id DESC;
SELECT cid, id FROM o WHERE (cid, id) > (2, 30) ORDER BY cid, id OFFSET 1 ROWS FETCH FIRST 4 ROWS ONLY;
SELECT cid, id FROM o WHERE (cid, id) IN ((1, 5), (2, 5), (2, 6)) ORDER BY 1;
SELECT id, note FROM o WHERE cid = 1 AND note < 'n5' ORDER BY note DESC, qty, id;
SELECT id FROM o WHERE pid = 2 AND qty >= 2 ORDER BY qty, id;
SELECT id FROM o WHERE cid = NULL;
SELECT id FROM o WHERE cid = 1.0 AND id < 9.5 ORDER BY id LIMIT ALL;
SELECT id FROM o WHERE cid = 5000000000;
SELECT id FROM o LIMIT -1;
SELECT id FROM o WHERE cid = 1 ORDER BY id LIMIT 2 FOR NO KEY UPDATE;
SELECT id FROM o x WHERE cid = 1 ORDER BY -id LIMIT 2 FOR UPDATE OF x;
SELECT id FROM o x WHERE cid = 1 FOR UPDATE OF o;
SELECT id, note FROM o WHERE qty > 1 ORDER BY note, id LIMIT 5 OFFSET 2 FOR UPDATE SKIP LOCKED;
SELECT o.id, name FROM o JOIN p ON p.id = pid ORDER BY price, o.id LIMIT 7 FOR UPDATE OF o, p NOWAIT;
SELECT p.id, o.id FROM p JOIN o ON p.id = pid ORDER BY o.id LIMIT 6 FOR UPDATE OF p;
SELECT o.id, name FROM o LEFT JOIN p ON p.id = pid AND qty > 1 WHERE o.id < 9 ORDER BY 1 FOR UPDATE OF o;
SELECT o.id, name FROM p RIGHT JOIN o ON p.id = pid WHERE o.id < 9 ORDER BY 1 FOR UPDATE OF o;
SELECT o.id, name FROM o LEFT JOIN p ON p.id = pid FOR UPDATE;
SELECT a.id, b.id FROM p a, p b WHERE a.price = b.price ORDER BY 1, 2 LIMIT 3 FOR SHARE;
SELECT id, tag FROM p, unnest(tags) tag ORDER BY 1, 2 LIMIT 2 FOR UPDATE OF p;
SELECT * FROM (SELECT id, qty + 1 AS q FROM o WHERE qty > 2) s ORDER BY id LIMIT 3 FOR UPDATE;
SELECT id FROM p WHERE id IN (SELECT pid FROM o WHERE qty = 4 FOR UPDATE) ORDER BY 1 FOR KEY SHARE;
WITH w AS (SELECT id FROM p ORDER BY id LIMIT 2 FOR UPDATE) SELECT * FROM w a, w b ORDER BY 1, 2;
WITH w AS (SELECT max(id) AS id FROM p) SELECT name FROM w JOIN p USING (id) FOR UPDATE;
WITH w AS (SELECT id FROM p) SELECT * FROM w FOR UPDATE OF w;
SELECT id FROM p ORDER BY id LIMIT (SELECT count(*) - 2 FROM p) FOR UPDATE;
SELECT id FROM p LIMIT -1 FOR UPDATE;
SELECT count(*) FROM p FOR UPDATE;
SELECT DISTINCT price FROM p FOR UPDATE;
SELECT id FROM p UNION SELECT id FROM o FOR UPDATE;
SELECT * FROM v FOR UPDATE;
SELECT 1 FOR UPDATE;
SELECT * FROM v WHERE cid = 2 AND (pid, id) < (4, 22) ORDER BY pid DESC, id DESC LIMIT 3;
SELECT * FROM v WHERE cid = 2 AND (pid, id) > (2, 14) ORDER BY pid, id LIMIT 30;
SELECT * FROM v WHERE cid IN (0, 3) AND name IS NOT NULL ORDER BY id LIMIT 4 OFFSET 2;
SELECT upper(name), id + 1 FROM v WHERE cid = 0 ORDER BY pid DESC NULLS LAST, id;
SELECT count(*), max(name) FROM v WHERE cid = 1;
SELECT count(*) FROM v;
CREATE MATERIALIZED VIEW unsold AS SELECT id FROM p WHERE NOT EXISTS (SELECT 1 FROM o WHERE o.pid = p.id AND cid = 1);
CREATE MATERIALIZED VIEW sold AS SELECT id FROM o WHERE pid IN (SELECT id FROM p WHERE EXISTS (SELECT FROM o WHERE p.id + 1 = qty));
SELECT * FROM unsold ORDER BY id;
SELECT * FROM sold ORDER BY id;
DROP TABLE o, p CASCADE;
