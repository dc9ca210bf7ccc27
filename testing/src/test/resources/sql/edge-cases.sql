-- The padding of char(n) is visible wherever PostgreSQL shows it, and never affects equality.
CREATE TABLE codes (id int PRIMARY KEY, wide char(5), narrow char(3), varying varchar(6), plain text, free bpchar);
CREATE MATERIALIZED VIEW code_counts AS SELECT coalesce(wide, 'none') AS code, count(*) FROM codes GROUP BY 1;
CREATE MATERIALIZED VIEW all_codes AS SELECT wide AS code, id FROM codes UNION ALL SELECT narrow, id FROM codes;
INSERT INTO codes VALUES (1, 'ab', 'ab', 'ab ', 'ab ', 'ab  '), (2, NULL, 'x', 'x', 'x', 'x'), (3, 'c', NULL, '', '', 'ab');
SELECT coalesce(wide, 'none'), coalesce(wide, narrow), coalesce(wide, varying), coalesce(plain, wide), free FROM codes ORDER BY id;
SELECT CASE WHEN id = 1 THEN wide END, CASE id WHEN 1 THEN wide ELSE 'z ' END, greatest(wide, 'b'), wide::bpchar FROM codes ORDER BY id;
SELECT nullif(wide, 'c'), nullif(wide, plain), nullif(varying, 'x'), nullif(free, 'x  ') FROM codes ORDER BY id;
SELECT concat(wide, '|'), format('%s|', free), wide || '|', free || '|', octet_length(wide), length(free), to_jsonb(wide) FROM codes ORDER BY id;
SELECT wide LIKE 'ab', wide LIKE 'ab___', wide ~ 'b$', wide NOT ILIKE '%B', plain LIKE wide, varying LIKE 'ab_' FROM codes ORDER BY id;
SELECT ARRAY[wide, narrow], (ARRAY[wide])[1], ARRAY[wide] || narrow, array_position(ARRAY[wide], narrow), ARRAY[free] @> ARRAY[wide] FROM codes ORDER BY id;
SELECT array_agg(wide ORDER BY id), jsonb_agg(wide ORDER BY id), string_agg(free, ',' ORDER BY id), count(DISTINCT free), max(free) FROM codes;
SELECT free = wide, free IN ('ab', 'q'), free = ANY (ARRAY[wide, narrow]), coalesce(wide, 'x ') = narrow, free::char(4), free::text FROM codes ORDER BY id;
SELECT id FROM codes ORDER BY free, id;
SELECT DISTINCT coalesce(wide, 'none') FROM codes ORDER BY 1;
SELECT count(*) FROM codes GROUP BY free ORDER BY 1;
SELECT count(*) FROM (SELECT wide FROM codes UNION SELECT narrow FROM codes) united;
SELECT wide FROM codes EXCEPT SELECT narrow FROM codes;
SELECT a.id, b.id FROM codes a JOIN codes b ON a.free = b.wide ORDER BY 1, 2;
SELECT '{abcd}'::varchar(2)[], '{"a  "}'::bpchar[], '{a}'::char(2)[];
REFRESH MATERIALIZED VIEW code_counts;
REFRESH MATERIALIZED VIEW all_codes;
CREATE MATERIALIZED VIEW converted_members AS SELECT id FROM codes WHERE wide IN (SELECT varying FROM codes) AND id * 1.0 IN (SELECT id FROM codes);
TABLE converted_members;
SELECT * FROM code_counts ORDER BY 1;
SELECT * FROM code_counts WHERE code = 'ab';
SELECT * FROM all_codes WHERE code = 'ab' ORDER BY octet_length(code);

-- A volatile operand is evaluated once.
CREATE SEQUENCE calls;
SELECT CASE nextval('calls') WHEN 3 THEN 'third' WHEN 2 THEN 'second' WHEN 1 THEN 'first' END;
SELECT nullif(nextval('calls'), 0);
SELECT nullif(nextval('calls'), 3);
SELECT nextval('calls') IS DISTINCT FROM NULL;
SELECT currval('calls');
SELECT count(CASE floor(random() * 3) WHEN 0 THEN 1 WHEN 1 THEN 1 WHEN 2 THEN 1 END) FROM generate_series(1, 1000);
SELECT array_agg(b) = array_agg(b ORDER BY b) FROM (SELECT random() AS a, random() AS b FROM generate_series(1, 20) ORDER BY 2) sorted;

-- Regular expressions
SELECT 'É' ~* 'é', 'Aé' ~* 'aé+', 'É' ~ '(?i)é', E'\013' ~ '\s', E'\013' ~ '[\S]', 'a' ~ '\u0061', 'ab' ~ '\x61b', 'a1' ~ '^.*?\d+$';
SELECT substring('a*?b' FROM '[*?]+'), substring('a]b' FROM '[]a]+'), substring('<a><b>' FROM '<.*?>'), substring('a++' FROM 'a\+?\+*');
SELECT letter, letter ~* '[a-cé]', letter ~* '[^a-cé]', letter ~* '[-b]', letter ~* '[]b]', letter ~ '(?is)[[:upper:]]' FROM unnest('{B,d,é,É,-,]}'::text[]) letter;
SELECT 'a' ~ '\pL';
SELECT to_char(timestamp '2030-01-02', '"a\"b" YYYY\"MM\DD');

-- Functions
SELECT (interval '1 day', 1) < (interval '24 hours', 2), (interval '24 hours', 2) < (interval '1 day', 1);
SELECT '5'::jsonb -> 0, length(repeat('1', 1100)::jsonb::text), array_to_string(ARRAY[1, NULL], ',', NULL);
SELECT encode(repeat('a', 57)::bytea, 'base64'), quote_ident('time'), repeat('é', 40)::name;
SELECT date(timestamp '2030-01-02 03:04'), date_part('min', time '10:20'), timestamp '2030-07-01' AT TIME ZONE 'WET' = '2030-07-01 00:00Z';
SELECT value, element, element.value, * FROM jsonb_array_elements('[1]') element;
SET TimeZone = 'CET';
SELECT timestamptz '2030-07-01 12:00Z'::text;
RESET TimeZone;
CREATE USER reader PASSWORD 'secret';
SELECT has_table_privilege('reader', 'codes', 'insert'), has_table_privilege('codes', 'insert');
SELECT has_table_privilege('missing', 'select');
SELECT has_table_privilege('missing', 'codes', 'select');

-- now() is the time of BEGIN. The second transaction runs from cached plans.
BEGIN;
SELECT pg_sleep(0.05);
SELECT clock_timestamp() - now() >= interval '40 ms';
COMMIT;
BEGIN;
SELECT pg_sleep(0.05);
SELECT clock_timestamp() - now() >= interval '40 ms';
COMMIT;

-- A default follows its column to a wider type.
CREATE SEQUENCE large_values START 3000000000;
CREATE TABLE widened (id int PRIMARY KEY, number int DEFAULT nextval('large_values'), label varchar(2) DEFAULT 'abcd');
ALTER TABLE widened ALTER number TYPE bigint, ALTER label TYPE text;
INSERT INTO widened VALUES (1) RETURNING *;
CREATE TABLE exhausted (id int GENERATED ALWAYS AS IDENTITY (START 2147483647) PRIMARY KEY);
INSERT INTO exhausted DEFAULT VALUES;
ALTER TABLE exhausted ALTER id TYPE bigint;
INSERT INTO exhausted DEFAULT VALUES RETURNING id;
SELECT '9999999.99'::smallint;
SELECT '99.99'::smallint;
SELECT '{"\\x00"}'::bytea[] || b FROM (VALUES ('\x01'::bytea)) v (b) GROUP BY '{"\\x00"}'::bytea[] || b;
PREPARE padded AS SELECT $1 BETWEEN 'a'::varchar AND 'a'::char(2);
EXECUTE padded ('a ');
SELECT ARRAY['a '::bpchar, 'b']::text, ARRAY['a'::char(2), 'b'::char(3)]::varchar;

-- DISTINCT compares and sorts values before they become JSON.
SELECT jsonb_agg(DISTINCT n), jsonb_agg(DISTINCT c), jsonb_agg(DISTINCT d), jsonb_agg(DISTINCT n > 9), jsonb_agg(DISTINCT 'x'::text)
  FROM (VALUES (10, 'b'::char(3), date '2024-03-05'), (9, 'a'::char(3), NULL), (10, 'a '::char(3), date '2023-01-01')) v (n, c, d);
SELECT jsonb_agg(DISTINCT n) FROM (VALUES (1)) v (n) WHERE false;

SELECT count(*) FROM (SELECT FROM generate_series(1, 3) UNION SELECT WHERE false) s;
SELECT count(*) FROM (SELECT FROM generate_series(1, 3) UNION ALL SELECT) s;
SELECT count(*) FROM (SELECT FROM generate_series(1, 3) EXCEPT SELECT WHERE false) s;
SELECT count(*) FROM (SELECT FROM generate_series(1, 3) INTERSECT SELECT WHERE false) s;

SELECT n::text FROM (VALUES (1)) a (n) JOIN (VALUES (1.00)) b (n) USING (n);
SELECT n::text FROM (VALUES (1.0)) a (n) JOIN (VALUES (1.00)) b (n) USING (n);
SELECT n::text FROM (VALUES (1)) a (n) LEFT JOIN (VALUES (1.00)) b (n) USING (n);

SELECT to_char(timestamp '2024-03-05', t) FROM (VALUES ('FM'), ('DD fm'), ('FM"a"DD'), ('FMFMDD'), ('FM-FMMM')) v (t) ORDER BY t;
SELECT least('a'::char(3), E'a\t'::char(3)), greatest('b'::char(3), NULL, 'ab'::char(5)), c::name, (c = 'a')::name
  FROM (VALUES ('a'::char(3))) v (c);
SELECT s, s ~ '^[[.-.]a]$', s ~ '^[^[=a=][.].]]$', s ~* '^[[.a.]-[.c.]]$', s ~ '^[[:alpha:][.^.]]$', s ~ '^[.a.]$'
  FROM (VALUES ('-'), ('a'), (']'), ('B'), ('^'), ('.')) v (s) ORDER BY s;
