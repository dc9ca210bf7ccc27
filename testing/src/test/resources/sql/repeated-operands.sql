CREATE TABLE offer (id int PRIMARY KEY, starts_on date, ends_at timestamp, r real, m numeric, c char(3), t text);
INSERT INTO offer VALUES (1, '2024-01-01', '2024-01-02 08:00', 0.1, 2.5, 'a', 'b ');

-- An untyped literal gets a type in each comparison.
DELETE FROM offer WHERE id = 1 AND '2024-01-02 10:00' BETWEEN starts_on AND ends_at;
INSERT INTO offer VALUES (2, '2024-01-01', '2024-01-02 08:00', 0.1, 2.5, 'a', 'b ');
SELECT '2024-01-02 10:00' NOT BETWEEN starts_on AND ends_at FROM offer WHERE id = 2;
SELECT 'b  ' BETWEEN c AND t FROM offer WHERE id = 2;
SELECT 'b ' IN (t, c) FROM offer WHERE id = 2;
SELECT 'a ' IN (t, c) FROM offer WHERE id = 2;
SELECT '2024-01-01 10:00' IN (starts_on, ends_at) FROM offer WHERE id = 2;
SELECT ('2024-01-02 08:00', id) IN ((starts_on, 1), (ends_at, 2)) FROM offer WHERE id = 2;
SELECT (starts_on, id) IN (('2024-01-01 10:00', 2), (timestamp '2030-01-01', 2)) FROM offer WHERE id = 2;
SELECT CASE '2024-01-02 08:00' WHEN starts_on THEN 1 WHEN ends_at THEN 2 END FROM offer WHERE id = 2;
SELECT CASE 'a ' WHEN c THEN 1 ELSE 2 END FROM offer WHERE id = 2;

SELECT r IN (0.1, m), r IN (0.1, 0.2), r IN (0.1, 0.2, m), r NOT IN (0.1, m, NULL) FROM offer WHERE id = 2;
SELECT r IN (0.1, m) FROM (SELECT 0.1::real r, 2.5 m) y;
SELECT -(2147483648) * 2;
SELECT -02147483648 * 2;
SELECT -(-2147483648), -((9223372036854775808)), -(-9223372036854775808), -(1.50), -(1e3), -2 ^ 2, -0.0, -(5)::int2;
SELECT nullif('a ', 'b'::char(3)), nullif('a '::varchar, 'b'::char(3)), nullif('a ', 'a'::char(3));
SELECT nullif(starts_on, ends_at), nullif(r, m), nullif(id, m), nullif(c, 'b'), nullif(t, c) FROM offer WHERE id = 2;
SELECT nullif(r + (random() * 0)::real, 0.1), nullif(starts_on + (random() * 0)::int, ends_at) FROM offer WHERE id = 2;

-- A volatile term is evaluated as often as in PostgreSQL.
CREATE SEQUENCE calls;
SELECT nextval('calls') BETWEEN 1 AND 1;
SELECT nextval('calls') IN (1, 3), nullif(nextval('calls'), 0), CASE nextval('calls') WHEN 4 THEN 1 WHEN 5 THEN 2 END;
SELECT (nextval('calls'), 1) IN ((6, 1), (0, 1));
SELECT setval('calls', 10);
SELECT CASE (SELECT nextval('calls')) WHEN 0 THEN 0 WHEN 11 THEN 1 END;
SELECT setval('calls', 20);
SELECT nullif((SELECT nextval('calls')), 0), (SELECT nextval('calls')), (SELECT nextval('calls'));
SELECT setval('calls', 30);
SELECT nextval('calls') % 3 FROM generate_series(1, 4) ORDER BY nextval('calls') % 3;
SELECT setval('calls', 40);
SELECT nextval('calls') % 2, count(*) FROM generate_series(1, 5) GROUP BY nextval('calls') % 2 ORDER BY 2;
SELECT setval('calls', 50);
UPDATE offer SET m = 51 WHERE id = 2;
UPDATE offer SET t = 'found' WHERE m = (SELECT nextval('calls'));
SELECT setval('calls', 50);
DELETE FROM offer o WHERE id = 2 AND EXISTS (SELECT WHERE o.m = nextval('calls'));
SELECT currval('calls');
SELECT (SELECT nextval('calls') + x), (SELECT count(*) FROM offer WHERE id > x + random()) FROM (VALUES (0), (0), (0)) v (x);
UPDATE offer SET m = nextval('calls') WHERE id = 1 RETURNING m, nextval('calls');
SELECT CASE starts_on + (random() * 0)::int WHEN '2024-01-01 10:00' THEN 1 WHEN ends_at THEN 2 END FROM offer WHERE id = 1;
CREATE TABLE draw (k int, s int, v float8, PRIMARY KEY (k, s));
INSERT INTO draw SELECT 1, s, 1 FROM generate_series(1, 5) s;
UPDATE draw SET v = random() * (SELECT max(v) FROM draw) WHERE k = 1;
SELECT count(DISTINCT v) FROM draw;
DROP TABLE offer, draw;
DROP SEQUENCE calls;
