CREATE TABLE categories (id int PRIMARY KEY, parent_id int, name varchar(20), data json);
INSERT INTO categories SELECT n, nullif(n / 3, 0), 'c' || n FROM generate_series(1, 3000) n;
CREATE TABLE links (source int, target int, PRIMARY KEY (source, target));
INSERT INTO links VALUES (1, 2), (2, 3), (3, 1), (3, 4), (7, 8);

WITH RECURSIVE t (n) AS (VALUES (1) UNION ALL SELECT n + 1 FROM t WHERE n < 5000) SELECT count(*), sum(n) FROM t;
WITH RECURSIVE t (n) AS (SELECT 1 UNION ALL SELECT n * 2 FROM t) SELECT n FROM t LIMIT 5;
WITH RECURSIVE up AS (
  SELECT id, parent_id, name::text AS path FROM categories WHERE id = 2999
  UNION ALL SELECT c.id, c.parent_id, c.name || '/' || path FROM categories c JOIN up ON c.id = up.parent_id)
SELECT path FROM up ORDER BY id;
WITH RECURSIVE down AS (
  SELECT id, 0 AS depth FROM categories WHERE parent_id IS NULL
  UNION ALL SELECT c.id, depth + 1 FROM down, categories c WHERE c.parent_id = down.id)
SELECT depth, count(*) FROM down WHERE depth > 2 GROUP BY depth ORDER BY depth;
WITH RECURSIVE reached (id) AS (SELECT 1 UNION SELECT target FROM links JOIN reached ON source = id)
SELECT a.id, (SELECT count(*) FROM reached b WHERE b.id < a.id) FROM reached a ORDER BY 1;
WITH RECURSIVE walks AS (
  SELECT target, ARRAY[source, target] AS path FROM links WHERE source = 1
  UNION ALL SELECT l.target, path || l.target FROM walks w JOIN links l ON l.source = w.target WHERE l.target <> ALL (path))
SELECT path FROM walks ORDER BY 1;
SELECT id, (WITH RECURSIVE up (id) AS (SELECT c.id UNION ALL SELECT parent_id FROM categories JOIN up USING (id) WHERE parent_id > 0) SELECT count(*) FROM up)
FROM categories c WHERE id IN (1, 30, 3000) ORDER BY id;
WITH RECURSIVE t (a, b) AS (SELECT 1.0, NULL::int UNION SELECT 1.00, NULL FROM t) SELECT * FROM t;
WITH RECURSIVE plain AS (SELECT 1 AS n UNION SELECT 2), t AS (SELECT n FROM plain UNION SELECT n + 2 FROM t WHERE n < 5) SELECT * FROM t ORDER BY n;
WITH RECURSIVE t (n) AS (SELECT 1 WHERE false UNION ALL SELECT n FROM t) SELECT * FROM t;
WITH RECURSIVE t (n) AS (SELECT 1 UNION ALL SELECT n + 0.5 FROM t) SELECT * FROM t;
WITH RECURSIVE t (n) AS (SELECT n FROM t UNION ALL SELECT 1) SELECT * FROM t;
WITH RECURSIVE t (n) AS (SELECT n FROM t) SELECT * FROM t;
WITH RECURSIVE t (n) AS (SELECT 1 UNION ALL SELECT a.n FROM t a, t b) SELECT * FROM t;
WITH RECURSIVE t (n) AS (SELECT 1 UNION ALL SELECT (SELECT n FROM t)) SELECT * FROM t;
WITH RECURSIVE t (n) AS (SELECT 1 UNION ALL SELECT n, n FROM t) SELECT * FROM t;
WITH RECURSIVE t (n) AS (SELECT 10 UNION ALL SELECT n + 1 FROM t WHERE n < 12) INSERT INTO links SELECT n, 0 FROM t;
DELETE FROM links WHERE source IN (WITH RECURSIVE t (id) AS (SELECT 7 UNION SELECT target FROM links JOIN t ON source = id) SELECT id FROM t);
SELECT * FROM links ORDER BY 1, 2;

UPDATE categories SET data = '{"z": 1,  "a": {"b": [10, "x"]}}' WHERE id = 1;
SELECT json_build_object('z', 1, 'a', NULL, 2, ARRAY['x', NULL], true, data, 'j', '{"b":1}'::jsonb), json_build_object() FROM categories WHERE id = 1;
SELECT json_build_object('a');
SELECT json_build_object(ARRAY[1], 1);
SELECT json_build_array(1.50, 'a"b', NULL, 1e20::float8, '2024-03-05 10:00+00'::timestamptz, date '2024-03-05'), json_build_array();
SELECT to_json(name), to_json(ARRAY[id, parent_id]), array_to_json(ARRAY[name]), to_json(parent_id) FROM categories WHERE id = 1;
SELECT row_to_json(c), to_json(c.*), to_jsonb(c) FROM categories c WHERE id < 3 ORDER BY id;
SELECT json_agg(l ORDER BY source, target), jsonb_agg(l ORDER BY source, target), jsonb_agg(to_jsonb(l) ORDER BY source, target) FROM links l;
SELECT json_agg(parent_id ORDER BY id), json_agg(ARRAY[id] ORDER BY id), json_agg(id) FILTER (WHERE false) FROM categories WHERE id < 5;
SELECT c.id, jsonb_agg(l ORDER BY target), count(row_to_json(l)) FROM categories c LEFT JOIN links l ON l.source = c.id WHERE c.id IN (3, 4) GROUP BY c.id ORDER BY 1;
SELECT (SELECT json_agg(row_to_json(x)) FROM (SELECT target AS "To" FROM links WHERE source = c.id ORDER BY 1) x) FROM categories c WHERE id = 3;
SELECT to_jsonb(name) FROM categories name WHERE id = 1;
SELECT data -> 'z', data #>> '{a,b,1}', data -> 'a' -> 'b' ->> 0, json_typeof(data), json_array_length(data #> '{a,b}') FROM categories WHERE id = 1;
UPDATE links SET target = 9 WHERE source = 2 RETURNING to_jsonb(links);

SELECT lower('ÉMAIL Ωж İ ẞ'), upper('émail ωЖ ß ı ǅ'), initcap('élan vital ÜBER-maß 1é');
SELECT 'Émail' ILIKE 'émail', 'Émail mug' NOT ILIKE 'éMAIL%', 'ÉMAIL' LIKE 'émail', 'Ж' ~* 'ж', 'É' ~* '^[à-ï]$', 'É' ~* '[^é]', 'É' ~ 'é';
SELECT regexp_replace('Été été', 'é', 'e', 'gi'), regexp_match('ÇA', '(?i)(ç)(a)'), 'Ж' ~* '\u0436', '𐐀' ~* '𐐨', lower('𐐀');
DROP TABLE categories, links;
